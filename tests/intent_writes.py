from geltrun.model.intent import IntentKey, IntentRecord, IntentWrite, Version


def build_write(kind, target, is_set=True, sequence=1):
    return IntentWrite((IntentRecord(IntentKey(kind, target), Version(sequence), is_set),))
