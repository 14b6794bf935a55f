# Bounds that the units of a vector search share

## Problem

Each unit of a scattered query searched for its own ten neighbors. At 5M rows, two thirds of a cold vector query's 320 GETs read rows, for a page of ten.
