//! The values of a numeric or datetime attribute by row, for scores and sums.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use crate::model::{IndexError, Result, ScalarType, Value};
use crate::segment::{ColumnValues, Dictionary, Field, LiveSegment, decode_key};

/// Finding one key by its rank costs about as much as decoding this many in sequence.
const LOOKUP_COST: usize = 16;

/// A batch of this many rows is a part of a scan.
const SCAN_BATCH_ROW_COUNT_MIN: usize = 4096;

/// From this magnitude on, an `f64` stands for several integers.
pub(super) const LARGE_INTEGER_MIN: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// A type in which scores or sums are computed.
pub(super) trait Number: Copy {
    /// Converts a stored value, which is null if it is missing.
    fn from_value(value: &Value) -> Self;
}

/// A missing value is NaN.
impl Number for f64 {
    #[inline(always)]
    fn from_value(value: &Value) -> Self {
        match *value {
            Value::Int(value) | Value::Datetime(value) => value as f64,
            Value::Uint(value) => value as f64,
            Value::Float(value) => value,
            _ => f64::NAN,
        }
    }
}

/// A missing value is 0.
impl Number for i128 {
    #[inline(always)]
    fn from_value(value: &Value) -> Self {
        match *value {
            Value::Int(value) => value.into(),
            Value::Uint(value) => value.into(),
            _ => 0,
        }
    }
}

/// The difference between a value and its conversion to `f64`.
#[derive(Clone, Copy)]
pub(super) struct Remainder(pub(super) i16);

impl Number for Remainder {
    fn from_value(value: &Value) -> Self {
        let integer = i128::from_value(value);
        Self(if integer == 0 { 0 } else { (integer - f64::from_value(value) as i128) as i16 })
    }
}

/// The values of a segment, converted to `T`. It looks values up one by one until that has cost as
/// much as decoding the whole dictionary, so a few rows of a large segment stay cheap.
pub(super) struct ValueColumn<T> {
    ranks: ColumnValues,
    dictionary: Dictionary,
    scalar_type: ScalarType,
    lookup_count: AtomicUsize,
    /// The missing value, then the value of each rank.
    values_by_element: OnceLock<Vec<T>>,
    /// Like `values_by_element`, if an integer reaches [`LARGE_INTEGER_MIN`].
    remainders_by_element: Option<OnceLock<Vec<Remainder>>>,
}

impl<T: Number> ValueColumn<T> {
    /// Reads the whole field in at most one round.
    pub(super) async fn read(field: Field<'_>, scalar_type: ScalarType) -> Result<Self> {
        let column = field.get_column();
        let (dictionary, ranks) = futures::try_join!(field.read_dictionary(), column.read_all())?;
        let (lookup_count, values_by_element) = Default::default();
        let mut column = Self {
            ranks,
            dictionary,
            scalar_type,
            lookup_count,
            values_by_element,
            remainders_by_element: None,
        };
        let term_count = column.dictionary.get_term_count();
        column.detect_large_integers([term_count.min(1), term_count])?;
        Ok(column)
    }

    /// Lets only the live rows decide [`Self::has_large_integers`], which changes the rounding of scores.
    pub(super) fn ignore_deleted_integers(mut self, live: &LiveSegment) -> Result<Self> {
        if let Some(rows) = live.get_live_rows().filter(|_| self.has_large_integers()) {
            let ranks = rows.ones().filter_map(|ordinal| self.ranks.get(ordinal as u32));
            let extremes = ranks.fold(None, |extremes: Option<[u32; 2]>, rank| {
                Some(extremes.map_or([rank; 2], |[min, max]| [min.min(rank), max.max(rank)]))
            });
            self.detect_large_integers(
                extremes.map_or([0; 2], |ranks| ranks.map(|rank| rank + 1)),
            )?;
        }
        Ok(self)
    }

    fn detect_large_integers(&mut self, extreme_elements: [u32; 2]) -> Result<()> {
        self.remainders_by_element = None;
        for element in extreme_elements {
            if self.find_value::<i128>(element)?.abs() >= LARGE_INTEGER_MIN as i128 {
                self.remainders_by_element = Some(OnceLock::new());
            }
        }
        Ok(())
    }

    pub(super) fn has_large_integers(&self) -> bool {
        self.remainders_by_element.is_some()
    }

    /// Returns the bytes that the decoded dictionary takes.
    pub(super) fn get_decoded_size(&self) -> usize {
        let remainder_size = if self.has_large_integers() { size_of::<Remainder>() } else { 0 };
        self.dictionary.get_term_count() as usize * (size_of::<T>() + remainder_size)
    }

    pub(super) fn has_value(&self, ordinal: u32) -> bool {
        self.ranks.get(ordinal).is_some()
    }

    /// Returns the value of each of `ordinals`.
    pub(super) fn get_values(&self, ordinals: &[u32]) -> Result<Vec<T>> {
        self.convert_values(&self.values_by_element, ordinals)
    }

    /// Returns the remainder of each of `ordinals`, or `None` if the column has no large integer.
    pub(super) fn get_remainders(&self, ordinals: &[u32]) -> Result<Option<Vec<Remainder>>> {
        self.remainders_by_element.as_ref().map(|c| self.convert_values(c, ordinals)).transpose()
    }

    /// Returns the number of distinct values, the missing one included.
    pub(super) fn count_elements(&self) -> usize {
        self.dictionary.get_term_count() as usize + 1
    }

    /// Returns the value of each element: the missing value, then the others in ascending order.
    pub(super) fn list_values(&self) -> Result<&[T]> {
        self.decode_dictionary(&self.values_by_element)
    }

    /// Returns the index in [`Self::list_values`] of each of `ordinals`.
    pub(super) fn gather_elements(&self, ordinals: &[u32]) -> Result<Vec<u32>> {
        let mut elements = vec![0; ordinals.len()];
        self.ranks.gather_elements(ordinals, &mut elements);
        let term_count = self.dictionary.get_term_count();
        if let Some(element) = elements.iter().copied().max().filter(|&max| max > term_count) {
            let message = format!("column rank {} exceeds {term_count} terms", element - 1);
            return Err(IndexError::Corrupt(message));
        }
        Ok(elements)
    }

    fn convert_values<U: Number>(
        &self,
        cache: &OnceLock<Vec<U>>,
        ordinals: &[u32],
    ) -> Result<Vec<U>> {
        let (elements, term_count) =
            (self.gather_elements(ordinals)?, self.dictionary.get_term_count());
        let earlier_count = self.lookup_count.fetch_add(ordinals.len(), Ordering::Relaxed);
        if ordinals.len() < SCAN_BATCH_ROW_COUNT_MIN
            && cache.get().is_none()
            && (earlier_count + ordinals.len()) * LOOKUP_COST < term_count as usize
        {
            return elements.into_iter().map(|element| self.find_value(element)).collect();
        }
        let values = self.decode_dictionary(cache)?;
        Ok(elements.into_iter().map(|element| values[element as usize]).collect())
    }

    pub(super) fn find_value<U: Number>(&self, element: u32) -> Result<U> {
        match element.checked_sub(1) {
            Some(rank) => self.convert_key(&self.dictionary.get_key(rank)?),
            None => Ok(U::from_value(&Value::Null)),
        }
    }

    fn decode_dictionary<'a, U: Number>(&self, cache: &'a OnceLock<Vec<U>>) -> Result<&'a [U]> {
        if let Some(values) = cache.get() {
            return Ok(values);
        }
        let mut values = Vec::with_capacity(self.dictionary.get_term_count() as usize + 1);
        values.push(self.find_value(0)?);
        self.dictionary
            .for_each_word_key(|key| self.convert_key(&key).map(|value| values.push(value)))?;
        Ok(cache.get_or_init(|| values))
    }

    #[inline(always)]
    fn convert_key<U: Number>(&self, key: &[u8]) -> Result<U> {
        decode_key(self.scalar_type, key).map(|value| U::from_value(&value))
    }
}
