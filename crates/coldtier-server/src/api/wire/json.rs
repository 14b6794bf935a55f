//! Generic JSON parsing with bounded memory, and the classification of its errors.
//!
//! `serde_json` bounds nesting at 128 levels.

use std::cell::Cell;
use std::fmt;
use std::marker::PhantomData;

use coldtier_index::model::{Value, quote_text};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{self, Deserialize, Deserializer, IntoDeserializer, MapAccess, SeqAccess, Visitor};

use crate::api::error::{ApiError, ErrorKind, Result};

/// The most memory for the array elements and object members of one body, not counting the
/// contents of strings and vectors. Without it, the two bytes `0,` would each take 32.
const STRUCTURE_BYTES_MAX: usize = 256 << 20;
/// A list of at least this many elements releases its unused capacity once it is complete.
const SHRUNK_LIST_LENGTH_MIN: usize = 64;
const TOO_MANY_VALUES: &str = "the body has too many JSON values";
const INVALID_NESTED_JSON: &str = "within the value";
/// The parser's messages quote their input; longer ones are truncated.
const MESSAGE_LENGTH_MAX: usize = 1024;

thread_local! {
    /// The remaining structure bytes of the current [`parse_json`] call. Derived deserializers take no state.
    static STRUCTURE_BYTES: Cell<usize> = const { Cell::new(STRUCTURE_BYTES_MAX) };
}

/// Parses a request body, which is a JSON object.
pub(in crate::api) fn parse_json<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    // A derived deserializer would take the elements of an array for the fields of its struct.
    if body.trim_ascii_start().starts_with(b"[") {
        return Err(ApiError::reject_shape("the body is an array, expected a JSON object"));
    }
    reset_structure_limit();
    let error = match serde_json::from_slice(body) {
        Ok(parsed) => return Ok(parsed),
        Err(error) => error,
    };
    // Tracking the path slows parsing, so only a second pass over invalid input does it.
    reset_structure_limit();
    let mut deserializer = serde_json::Deserializer::from_slice(body);
    let message = match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
        Err(error_with_path) => error_with_path.to_string(),
        Ok(_) => error.to_string(),
    };
    Err(classify_error(&error, message.chars().take(MESSAGE_LENGTH_MAX).collect()))
}

/// Starts to count toward [`STRUCTURE_BYTES_MAX`] anew.
pub(super) fn reset_structure_limit() {
    STRUCTURE_BYTES.set(STRUCTURE_BYTES_MAX);
}

/// Parses the array element at the start of `text`, and also returns its length. It counts toward the
/// limit of the latest [`parse_json`] call.
pub(super) fn parse_element<T: de::DeserializeOwned>(text: &[u8]) -> Result<(T, usize)> {
    let mut values = serde_json::Deserializer::from_slice(text).into_iter();
    let value = values.next().unwrap_or_else(|| Err(de::Error::custom("missing element")));
    let value = value.and_then(|value| count_structure(size_of::<T>()).map(|()| value));
    Ok((value.map_err(convert_error)?, values.byte_offset()))
}

pub(super) fn convert_error(error: serde_json::Error) -> ApiError {
    classify_error(&error, error.to_string().chars().take(MESSAGE_LENGTH_MAX).collect())
}

fn classify_error(error: &serde_json::Error, message: String) -> ApiError {
    match error.to_string() {
        cause if !error.is_data() || cause.starts_with(INVALID_NESTED_JSON) => {
            ApiError::reject_value(format_args!("invalid JSON: {message}"))
        }
        cause if cause.starts_with("unknown field") => {
            ApiError::reject_value(format_args!("unsupported field: {message}"))
        }
        cause if cause.starts_with(TOO_MANY_VALUES) => {
            ApiError::new(ErrorKind::BodyTooLarge, message)
        }
        _ => ApiError::reject_shape(message),
    }
}

/// Parses `text`, a value that the enclosing deserializer has delimited, and keeps the class of
/// its error.
pub(super) fn parse_nested_json<'a, T: Deserialize<'a>, E: de::Error>(
    text: &'a str,
) -> Result<T, E> {
    serde_json::from_str(text).map_err(|error| match error.is_data() {
        true => E::custom(error),
        false => E::custom(format_args!("{INVALID_NESTED_JSON}: {error}")),
    })
}

/// Distinguishes a null field from an absent one, whose default is `None`.
pub(in crate::api) fn deserialize_present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// Appends `item` and counts it against [`STRUCTURE_BYTES_MAX`].
pub(super) fn push_counted<T, E: de::Error>(items: &mut Vec<T>, item: T) -> Result<(), E> {
    let previous_capacity = items.capacity();
    // Doubling could exceed the limit, although the elements fit.
    if items.len() == previous_capacity && size_of_val(&items[..]) > STRUCTURE_BYTES.get() {
        items.reserve_exact((STRUCTURE_BYTES.get() / size_of::<T>()).max(1));
    }
    items.push(item);
    count_structure((items.capacity() - previous_capacity) * size_of::<T>())
}

fn count_structure<E: de::Error>(size: usize) -> Result<(), E> {
    let Some(remaining) = STRUCTURE_BYTES.get().checked_sub(size) else {
        return Err(E::custom(format_args!("{TOO_MANY_VALUES}; split the request")));
    };
    STRUCTURE_BYTES.set(remaining);
    Ok(())
}

/// A JSON array in bounded memory.
pub(super) struct List<T>(pub(super) Vec<T>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for List<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(ListVisitor(PhantomData)).map(Self)
    }
}

struct ListVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> Visitor<'de> for ListVisitor<T> {
    type Value = Vec<T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
        let mut items = Vec::new();
        while let Some(item) = sequence.next_element()? {
            push_counted(&mut items, item)?;
        }
        if items.len() >= SHRUNK_LIST_LENGTH_MIN {
            let unused_size = size_of_val(items.spare_capacity_mut());
            STRUCTURE_BYTES.set(STRUCTURE_BYTES.get() + unused_size);
            items.shrink_to_fit();
        }
        Ok(items)
    }
}

/// A JSON object in bounded memory, in the order of its members. Those beyond `COUNT_MAX` are skipped.
pub(super) struct Members<T, const COUNT_MAX: usize = { usize::MAX }>(pub(super) Vec<(String, T)>);

impl<'de, T: Deserialize<'de>, const COUNT_MAX: usize> Deserialize<'de> for Members<T, COUNT_MAX> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(MembersVisitor(PhantomData, COUNT_MAX)).map(Self)
    }
}

struct MembersVisitor<T>(PhantomData<T>, usize);

impl<'de, T: Deserialize<'de>> Visitor<'de> for MembersVisitor<T> {
    type Value = Vec<(String, T)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut members = Vec::new();
        while let Some(member) = map.next_entry()? {
            if members.len() < self.1 {
                push_counted(&mut members, member)?;
            }
        }
        Ok(members)
    }
}

/// A field that is either a scalar or an object or array. Unlike an untagged enum, it keeps the
/// error of the form that was used.
pub(super) enum Shorthand<S, T> {
    Scalar(S),
    Full(T),
}

impl<'de, S: Deserialize<'de>, T: Deserialize<'de>> Deserialize<'de> for Shorthand<S, T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ShorthandVisitor(PhantomData))
    }
}

struct ShorthandVisitor<S, T>(PhantomData<(S, T)>);

impl<'de, S: Deserialize<'de>, T: Deserialize<'de>> Visitor<'de> for ShorthandVisitor<S, T> {
    type Value = Shorthand<S, T>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the short or the full form of the field")
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<Self::Value, E> {
        deserialize_scalar(value)
    }

    fn visit_u64<E: de::Error>(self, value: u64) -> Result<Self::Value, E> {
        deserialize_scalar(value)
    }

    fn visit_i64<E: de::Error>(self, value: i64) -> Result<Self::Value, E> {
        deserialize_scalar(value)
    }

    fn visit_f64<E: de::Error>(self, value: f64) -> Result<Self::Value, E> {
        deserialize_scalar(value)
    }

    fn visit_str<E: de::Error>(self, value: &str) -> Result<Self::Value, E> {
        deserialize_scalar(value)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Self::Value, A::Error> {
        T::deserialize(SeqAccessDeserializer::new(sequence)).map(Shorthand::Full)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Self::Value, A::Error> {
        T::deserialize(MapAccessDeserializer::new(map)).map(Shorthand::Full)
    }
}

/// An error names what each of the two forms expects.
fn deserialize_scalar<'de, S: Deserialize<'de>, T: Deserialize<'de>, E: de::Error>(
    value: impl IntoDeserializer<'de, E> + Copy,
) -> Result<Shorthand<S, T>, E> {
    S::deserialize(value.into_deserializer()).map(Shorthand::Scalar).map_err(|scalar_error| {
        let full_error = T::deserialize(value.into_deserializer()).err().map(|e| e.to_string());
        match full_error.as_ref().and_then(|message| message.rsplit_once(", expected ")) {
            Some((_, full_form)) => E::custom(format_args!("{scalar_error} or {full_form}")),
            None => scalar_error,
        }
    })
}

/// Any JSON value, for the positional grammars of filters and scores.
pub(super) enum Json {
    Scalar(Value),
    Array(Vec<Json>),
    Object(Vec<(String, Json)>),
}

impl Json {
    pub(super) fn as_str(&self) -> Option<&str> {
        match self {
            Self::Scalar(Value::String(text)) => Some(text),
            _ => None,
        }
    }

    /// Returns the error for a value in a position that requires `expected`.
    pub(super) fn reject_type(&self, expected: &str) -> ApiError {
        let actual = match self {
            Self::Scalar(value) => value.to_string(),
            Self::Array(_) => "sequence".to_owned(),
            Self::Object(_) => "map".to_owned(),
        };
        ApiError::reject_shape(format_args!("invalid type: {actual}, expected {expected}"))
    }

    pub(super) fn read_string(&self) -> Result<String> {
        self.as_str().map(str::to_owned).ok_or_else(|| self.reject_type("a string"))
    }

    /// Returns the unit variant that the string names.
    pub(super) fn read_variant<T: de::DeserializeOwned>(&self) -> Result<T> {
        T::deserialize(self.read_string()?.into_deserializer())
            .map_err(|error: serde_json::Error| ApiError::reject_shape(error))
    }

    pub(super) fn read_number(&self) -> Result<f64> {
        match *self {
            Self::Scalar(Value::Int(number)) => Ok(number as f64),
            Self::Scalar(Value::Uint(number)) => Ok(number as f64),
            Self::Scalar(Value::Float(number)) => Ok(number),
            _ => Err(self.reject_type("a number")),
        }
    }

    pub(super) fn read_count(&self) -> Result<usize> {
        let parsed = match *self {
            Self::Scalar(Value::Int(count)) => usize::try_from(count).ok(),
            Self::Scalar(Value::Uint(count)) => usize::try_from(count).ok(),
            _ => None,
        };
        parsed.ok_or_else(|| self.reject_type("a non-negative integer"))
    }

    pub(super) fn read_array(&self) -> Result<&[Json]> {
        match self {
            Self::Array(items) => Ok(items),
            _ => Err(self.reject_type("a sequence")),
        }
    }

    /// Returns the members called `names` of an object that has no others. Null counts as absent.
    pub(super) fn read_options<const N: usize>(
        &self,
        names: [&str; N],
    ) -> Result<[Option<&Json>; N]> {
        let Self::Object(members) = self else { return Err(self.reject_type("a map")) };
        let mut options = [None; N];
        for (name, value) in members {
            let Some(index) = names.iter().position(|known| known == name) else {
                let feature = format_args!("the field {}", quote_text(name));
                return Err(ApiError::reject_unsupported(feature));
            };
            if options[index].replace(value).is_some() {
                return Err(ApiError::reject_value(format_args!(
                    "the field {name:?} occurs twice"
                )));
            }
        }
        Ok(options.map(|option| option.filter(|value| !matches!(value, Self::Scalar(Value::Null)))))
    }

    pub(super) fn read_value(&self) -> Result<Value> {
        match self {
            Self::Scalar(value) => Ok(value.clone()),
            Self::Array(items) => {
                let mut values: Vec<_> =
                    items.iter().map(Self::read_value).collect::<Result<_>>()?;
                values.shrink_to_fit();
                Ok(Value::Array(values))
            }
            Self::Object(_) => Err(self.reject_type("a scalar or a sequence")),
        }
    }

    /// Like [`Self::read_value`], without a copy.
    pub(super) fn into_value(self) -> Result<Value> {
        match self {
            Self::Scalar(value) => Ok(value),
            Self::Array(items) => {
                let mut values: Vec<_> =
                    items.into_iter().map(Self::into_value).collect::<Result<_>>()?;
                values.shrink_to_fit();
                Ok(Value::Array(values))
            }
            Self::Object(_) => self.read_value(),
        }
    }
}

impl<'de> Deserialize<'de> for Json {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(JsonVisitor)
    }
}

struct JsonVisitor;

impl<'de> Visitor<'de> for JsonVisitor {
    type Value = Json;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        Ok(Json::Scalar(Value::Null))
    }

    fn visit_bool<E>(self, value: bool) -> Result<Json, E> {
        Ok(Json::Scalar(Value::Bool(value)))
    }

    fn visit_i64<E>(self, value: i64) -> Result<Json, E> {
        Ok(Json::Scalar(Value::Int(value)))
    }

    fn visit_u64<E>(self, value: u64) -> Result<Json, E> {
        Ok(Json::Scalar(value.try_into().map_or(Value::Uint(value), Value::Int)))
    }

    fn visit_f64<E>(self, value: f64) -> Result<Json, E> {
        Ok(Json::Scalar(Value::Float(value)))
    }

    fn visit_str<E>(self, value: &str) -> Result<Json, E> {
        Ok(Json::Scalar(Value::String(value.to_owned())))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Json, A::Error> {
        ListVisitor(PhantomData).visit_seq(sequence).map(Json::Array)
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Json, A::Error> {
        MembersVisitor(PhantomData, usize::MAX).visit_map(map).map(Json::Object)
    }
}
