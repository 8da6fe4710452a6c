# Replacing a damaged copy

## Problem

One inverted byte in an owner's change log made it move the account to the standby, quarantine itself and
delete its files to make room for a new copy. Nothing had read the standby. With a latent error in one of the
standby's SST files, no usable copy remained.

Reading every call of `delete_copy` and `quarantine` found these relatives:

| Case | Result |
|---|---|
| A candidate was renewed on a server that held an older copy | The older copy was deleted before the first byte of the new one arrived. |
| A drain left one server, or `replication.copies` was lowered | The retired copy was deleted although nobody had read the remaining one. |
| A commit had a wrong before image | `verify` quarantined both copies. |
| A change log segment was missing or short | The copy was quarantined, with intact tables. |
| The only copy had a damaged change log | No snapshot could be installed, so it never regained a standby. |
| A sector returned `EIO` | Nothing happened, beside an intact standby. |

## Options

For a new copy of an account with a damaged history:

| Option | Judgement |
|---|---|
| Remove the history through the damaged segment | Destroys intact older segments without an operator. |
| Leave those segments out of the snapshot | The list of segments is inside the engine's metadata, so the snapshot could not be hard links. |
| Fetch the records from another copy | Best for the history, but a second repair path that helps only when both copies are damaged. Not built. |
| Copy the damage, and tell the receiver to expect it | Chosen. It loses nothing, and each record's hash still keeps damaged bytes from being served. |

For the decision to delete, the record alone is enough when it names a standby, because installation reads every
block. It says nothing about a sole owner's files or about damaged history, so the holder of a retired copy always
asks the owner. That costs one call for each move, and a full read only without a standby.

An I/O error does not quarantine. It may be transient, or be a lack of descriptors, and a quarantine of the only
copy needs an operator. It is recorded, and a full read either confirms or clears it.

## Costs and limits

- A server needs room for both the retired copy and its replacement. Without it the owner chooses another server.
- An account has one current copy while a damaged standby is rebuilt.
- If SST files of both copies fail their checksums, both are quarantined and kept, and the account does not serve.
