package client

// OpRollCall states that every server has run with its own volume since the last restore or upgrade, or is gone for good.
const OpRollCall OpKind = "roll_call"
