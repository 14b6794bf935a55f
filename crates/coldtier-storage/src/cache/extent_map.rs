//! A map from byte ranges to values.

use std::collections::BTreeMap;
use std::ops::Range;

/// A byte range and its value.
pub(super) struct Extent<T> {
    pub(super) range: Range<u64>,
    pub(super) value: T,
}

impl<T> Extent<T> {
    pub(super) fn contains(&self, range: &Range<u64>) -> bool {
        self.range.start <= range.start && range.end <= self.range.end
    }
}

/// Extents may overlap, but none contains another. Ends therefore ascend with starts, and the last
/// extent that starts at or before an offset is the one that reaches furthest.
pub(super) struct ExtentMap<T>(BTreeMap<u64, Extent<T>>);

impl<T> Default for ExtentMap<T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<T> ExtentMap<T> {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the extent that contains all of `range`.
    pub(super) fn find(&self, range: &Range<u64>) -> Option<&Extent<T>> {
        let (_, extent) = self.0.range(..=range.start).next_back()?;
        extent.contains(range).then_some(extent)
    }

    /// Adds an extent and returns those that it replaces, or `None` if another already contains it.
    pub(super) fn insert(&mut self, range: Range<u64>, value: T) -> Option<Vec<Extent<T>>> {
        if self.find(&range).is_some() {
            return None;
        }
        let is_contained = |_: &u64, extent: &mut Extent<T>| extent.range.end <= range.end;
        let replaced = self.0.extract_if(range.clone(), is_contained);
        let replaced = replaced.map(|(_, extent)| extent).collect();
        self.0.insert(range.start, Extent { range, value });
        Some(replaced)
    }

    /// Removes the extent that starts at `start` if `is_match` accepts its value.
    pub(super) fn remove_if(
        &mut self,
        start: u64,
        is_match: impl Fn(&T) -> bool,
    ) -> Option<Extent<T>> {
        let mut removed = self.0.extract_if(start..=start, |_, extent| is_match(&extent.value));
        removed.next().map(|(_, extent)| extent)
    }

    pub(super) fn into_extents(self) -> impl Iterator<Item = Extent<T>> {
        self.0.into_values()
    }

    /// Calls `visit` with each covered part of `ranges` and its extent, and returns the other parts.
    pub(super) fn subtract_from<'a>(
        &'a self,
        ranges: &[Range<u64>],
        mut visit: impl FnMut(Range<u64>, &'a Extent<T>),
    ) -> Vec<Range<u64>> {
        let mut uncovered = Vec::new();
        for range in ranges {
            let mut start = range.start;
            while start < range.end {
                let extent = self.find(&(start..start + 1));
                let end = match extent {
                    Some(extent) => extent.range.end.min(range.end),
                    None => {
                        self.0.range(start..range.end).next().map_or(range.end, |(&next, _)| next)
                    }
                };
                match extent {
                    Some(extent) => visit(start..end, extent),
                    None => uncovered.push(start..end),
                }
                start = end;
            }
        }
        uncovered
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn subtraction_matches_a_bitmap(extents in prop::collection::vec((0..90u64, 1..10u64), 0..20)) {
            let mut map = ExtentMap::default();
            let mut is_covered = [false; 100];
            for (start, length) in extents {
                map.insert(start..start + length, ());
                is_covered[start as usize..(start + length) as usize].fill(true);
            }
            let uncovered = map.subtract_from(&[0..40, 40..100], |part, extent| {
                assert!(extent.range.start <= part.start && part.end <= extent.range.end);
            });
            let expected = (0..100).filter(|&offset| !is_covered[offset as usize]);
            prop_assert!(uncovered.into_iter().flatten().eq(expected));
        }
    }
}
