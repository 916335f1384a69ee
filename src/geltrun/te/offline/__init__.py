"""Planning of one traffic matrix, with no slices and no emulator."""
