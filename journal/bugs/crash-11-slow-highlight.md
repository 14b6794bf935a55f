# crash-11: a highlight outlived its client and its deadline

- **Found by** the independent test of crashes and overload.
- **Symptom.** A highlight of a full stop and 500,000 spaces kept a thread for minutes.
- **Cause.** `unicode-segmentation` looks ahead from each space or closing bracket after a full stop, and highlights never checked for cancellation.
- **Fix.** The text is cut 64 bytes into such a gap, and each fragment checks for cancellation.
- **Not chosen.** Windows of a fixed size would cut ordinary long sentences.
- **Cost.** Such a gap ends a sentence even before a lowercase word.
- **Test.** `a_highlight_stops_in_the_spaces_after_a_full_stop`.
