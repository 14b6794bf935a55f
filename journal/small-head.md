# Roots outside the head

## Problem

Every commit uploads the head, which held each segment's root: about 0.7 MB for each million rows.

## Options

None was timed.

| Option | Cost | Decision |
|---|---|---|
| A `roots` object that is read beside the head | A second GET for every cold query, although a namespace of 100 rows may take one. The coordinator reads all roots | Not built |
| The root after the segment's data, for every segment | A fourth round below 250,000 rows | Rejected |
| The same, only in a scattered namespace | One round, which also reads the vector directory. A filtered query can take five | Chosen |

## Design

The head keeps a *stub*: the root without its block indexes, row offsets, symbols and vector index. It has what commits and merge policies need.
The executor, which is the only code that reads segments, loads the missing roots before a plan starts. Opening the data of a stub panics, so no
read can mistake its empty indexes for the real ones.

A namespace below 1.5M rows still uploads its roots with each save. [Cheap saves](cheap-saves.md) has those figures.
