# Two limits of a first write that stay

**A failed first write of 0.1.0 or 0.2.0 is a 500 until a `DELETE`.** No fix exists. It leaves an empty marker and no head, and so does an acknowledged namespace of those releases whose head is lost.
`failed_first_write_of_an_earlier_release_can_be_repeated` and `loss_of_a_head_of_an_earlier_release_is_an_error_until_a_deletion` start from the same stored bytes, and expect opposite answers. Accepting the write would hide a loss.

**A first write takes six requests.** The three further ones each prevent [a wrong answer](loss-22-missing-head.md), so none was removed:

| Request | Without it |
|---|---|
| LIST of the markers | A write replaces a lost head of a later incarnation, or with a marker in another bucket |
| GET of the head record | Versions restart after the loss of a tombstone |
| Confirmation of the marker | A lost head looks like a failed first write |

The conditional PUT of the marker could replace the LIST only for the first incarnation, and confirming in the background would leave an acknowledged write without that evidence.
