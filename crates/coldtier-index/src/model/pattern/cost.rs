//! Estimates from its syntax tree how long a pattern takes to parse, which cannot be cancelled.
//!
//! The compiled size does not bound that time: `(?i)[\s\S]` folds the case of every code point.
//! The costs are nanoseconds.

use regex_syntax::ast::{Ast, ClassBracketed, ClassSet, ClassSetItem, Flag, Flags};
use regex_syntax::hir::translate::Translator;
use regex_syntax::hir::{Class, Hir, HirKind};

const PATTERN_BYTE_COST: usize = 200;
const FOLDED_CODE_POINT_COST: usize = 10;
/// For each range of a class that is looked up or combined with another.
const CLASS_RANGE_COST: usize = 100;

const CODE_POINT_COUNT: usize = char::MAX as usize + 1;

/// Returns an upper bound of the time to translate `pattern`.
pub(super) fn estimate_parsing_cost(pattern: &Ast) -> usize {
    let cost = pattern.span().end.offset * PATTERN_BYTE_COST;
    let mut estimate = Estimate { cost, is_case_insensitive: false, is_unicode: true };
    estimate.add_expression(pattern);
    estimate.cost
}

struct Estimate {
    cost: usize,
    is_case_insensitive: bool,
    is_unicode: bool,
}

/// Upper bounds for a character class.
#[derive(Clone, Copy, Default)]
struct ClassSize {
    code_point_count: usize,
    range_count: usize,
}

impl ClassSize {
    fn from_range(code_point_count: usize) -> Self {
        Self { code_point_count, range_count: 1 }
    }

    fn into_union(self, other: Self) -> Self {
        let code_point_count = CODE_POINT_COUNT.min(self.code_point_count + other.code_point_count);
        Self { code_point_count, range_count: self.range_count + other.range_count }
    }

    fn apply_negation(self, is_negated: bool) -> Self {
        if is_negated { Self { code_point_count: CODE_POINT_COUNT, ..self } } else { self }
    }
}

/// The parser limits the depth of the recursion.
impl Estimate {
    fn add_expression(&mut self, expression: &Ast) {
        match expression {
            Ast::Flags(setting) => self.apply_flags(&setting.flags),
            Ast::Group(group) => {
                let outer_flags = (self.is_case_insensitive, self.is_unicode);
                group.flags().into_iter().for_each(|flags| self.apply_flags(flags));
                self.add_expression(&group.ast);
                (self.is_case_insensitive, self.is_unicode) = outer_flags;
            }
            Ast::Repetition(repetition) => self.add_expression(&repetition.ast),
            Ast::Alternation(parts) => parts.asts.iter().for_each(|a| self.add_expression(a)),
            Ast::Concat(parts) => parts.asts.iter().for_each(|a| self.add_expression(a)),
            // A class of bytes is small.
            _ if !self.is_unicode => {}
            Ast::ClassPerl(class) => _ = self.add_item(&ClassSetItem::Perl(*class.clone())),
            Ast::ClassUnicode(class) => _ = self.add_item(&ClassSetItem::Unicode(*class.clone())),
            Ast::ClassBracketed(class) => _ = self.add_bracketed_class(class),
            Ast::Empty(_) | Ast::Literal(_) | Ast::Dot(_) | Ast::Assertion(_) => {}
        }
    }

    fn apply_flags(&mut self, flags: &Flags) {
        self.is_case_insensitive =
            flags.flag_state(Flag::CaseInsensitive).unwrap_or(self.is_case_insensitive);
        self.is_unicode = flags.flag_state(Flag::Unicode).unwrap_or(self.is_unicode);
    }

    fn add_bracketed_class(&mut self, class: &ClassBracketed) -> ClassSize {
        self.add_folded_set(&class.kind).apply_negation(class.negated)
    }

    fn add_folded_set(&mut self, set: &ClassSet) -> ClassSize {
        let size = match set {
            ClassSet::Item(item) => self.add_item(item),
            ClassSet::BinaryOp(operation) => {
                let left = self.add_folded_set(&operation.lhs);
                let size = left.into_union(self.add_folded_set(&operation.rhs));
                self.cost += size.range_count * CLASS_RANGE_COST;
                size
            }
        };
        self.add_case_folding(size.code_point_count);
        size
    }

    fn add_item(&mut self, item: &ClassSetItem) -> ClassSize {
        match item {
            ClassSetItem::Empty(_) | ClassSetItem::Literal(_) => ClassSize::from_range(1),
            ClassSetItem::Range(range) => {
                ClassSize::from_range((range.end.c as usize).abs_diff(range.start.c as usize) + 1)
            }
            ClassSetItem::Ascii(class) => ClassSize::from_range(128).apply_negation(class.negated),
            ClassSetItem::Perl(class) => self.add_named_class(&Ast::class_perl(class.clone())),
            ClassSetItem::Unicode(class) => {
                // Its case is folded before its negation.
                let mut positive = class.clone();
                positive.negated ^= class.is_negated();
                let size = self.add_named_class(&Ast::class_unicode(positive));
                self.add_case_folding(size.code_point_count);
                size.apply_negation(class.is_negated())
            }
            ClassSetItem::Bracketed(class) => self.add_bracketed_class(class),
            ClassSetItem::Union(union) => {
                union.items.iter().fold(ClassSize::default(), |size, item| {
                    let size = size.into_union(self.add_item(item));
                    if !matches!(item, ClassSetItem::Literal(_) | ClassSetItem::Range(_)) {
                        self.cost += size.range_count * CLASS_RANGE_COST;
                    }
                    size
                })
            }
        }
    }

    /// Leaves the error for an unknown name to the compilation.
    fn add_named_class(&mut self, class: &Ast) -> ClassSize {
        let size = match Translator::new().translate("", class).map(Hir::into_kind) {
            Ok(HirKind::Class(Class::Unicode(class))) => ClassSize {
                code_point_count: class.iter().map(|range| range.len()).sum(),
                range_count: class.ranges().len(),
            },
            _ => ClassSize::from_range(1),
        };
        self.cost += size.range_count * CLASS_RANGE_COST;
        size
    }

    fn add_case_folding(&mut self, code_point_count: usize) {
        if self.is_case_insensitive {
            self.cost += code_point_count * FOLDED_CODE_POINT_COST;
        }
    }
}
