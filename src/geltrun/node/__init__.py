"""What every node process needs: the inventory, certificates and connections."""
