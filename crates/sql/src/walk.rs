//! Visits of syntax trees, with sqlparser's traversal compiled only twice.
//!
//! `Visit::visit` is generic over the visitor, so each type of visitor, and each closure, gets its
//! own copy of the traversal of some 500 kinds of node. Each copy adds seconds to a release build.
//! Here every visitor is hidden behind `&mut dyn`, which leaves one copy for reading and one for
//! rewriting. `clippy.toml` forbids the direct calls.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visit, VisitMut,
    Visitor, VisitorMut,
};

/// A part of a syntax tree that a [`Visitor`] can read.
pub(crate) trait Walk: Visit {
    /// Shows each node to the visitor, until the visitor breaks off.
    fn walk<V: Visitor>(&self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut catcher = Catcher { visitor, outcome: ControlFlow::Continue(()) };
        #[expect(clippy::disallowed_methods)]
        let _ = self.visit(&mut Erased(&mut catcher));
        catcher.outcome
    }
}

/// A part of a syntax tree that a [`VisitorMut`] can rewrite.
pub trait WalkMut: VisitMut {
    /// Hands each node to the visitor, until the visitor breaks off.
    fn walk_mut<V: VisitorMut>(&mut self, visitor: &mut V) -> ControlFlow<V::Break> {
        let mut catcher = Catcher { visitor, outcome: ControlFlow::Continue(()) };
        #[expect(clippy::disallowed_methods)]
        let _ = self.visit(&mut ErasedMut(&mut catcher));
        catcher.outcome
    }
}

impl<T: Visit> Walk for T {}
impl<T: VisitMut> WalkMut for T {}

/// Calls `visit` for each expression, before the expressions inside it.
pub(crate) fn walk_expressions<B>(
    tree: &impl Walk,
    visit: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    tree.walk(&mut Expressions(visit))
}

/// Calls `visit` for each expression, after the expressions inside it.
pub fn walk_expressions_mut<B>(
    tree: &mut impl WalkMut,
    visit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    tree.walk_mut(&mut Expressions(visit))
}

/// Calls `visit` for the name of each table or view that is read.
pub(crate) fn walk_relations<B>(
    tree: &impl Walk,
    visit: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    tree.walk(&mut Relations(visit))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

struct Relations<F>(F);

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
        self.0(name)
    }
}

/// Keeps the value that its visitor breaks off with, so that all visitors have one type of `Break`.
struct Catcher<'a, V, B> {
    visitor: &'a mut V,
    outcome: ControlFlow<B>,
}

/// The only reading visitor that sqlparser sees.
struct Erased<'a>(&'a mut dyn Visitor<Break = ()>);

/// The only rewriting visitor that sqlparser sees.
struct ErasedMut<'a>(&'a mut dyn VisitorMut<Break = ()>);

/// Forwards each method through both adapters. The lint catches a method that sqlparser has added.
macro_rules! forward {
    ($($method:ident($node:ty)),* $(,)?) => {
        #[deny(clippy::missing_trait_methods)]
        impl Visitor for Erased<'_> {
            type Break = ();
            $(fn $method(&mut self, node: &$node) -> ControlFlow<()> {
                self.0.$method(node)
            })*
        }

        #[deny(clippy::missing_trait_methods)]
        impl VisitorMut for ErasedMut<'_> {
            type Break = ();
            $(fn $method(&mut self, node: &mut $node) -> ControlFlow<()> {
                self.0.$method(node)
            })*
        }

        impl<V: Visitor> Visitor for Catcher<'_, V, V::Break> {
            type Break = ();
            $(fn $method(&mut self, node: &$node) -> ControlFlow<()> {
                self.visitor.$method(node).map_break(|why| self.outcome = ControlFlow::Break(why))
            })*
        }

        impl<V: VisitorMut> VisitorMut for Catcher<'_, V, V::Break> {
            type Break = ();
            $(fn $method(&mut self, node: &mut $node) -> ControlFlow<()> {
                self.visitor.$method(node).map_break(|why| self.outcome = ControlFlow::Break(why))
            })*
        }
    };
}

forward! {
    pre_visit_statement(Statement), post_visit_statement(Statement),
    pre_visit_query(Query), post_visit_query(Query),
    pre_visit_select(Select), post_visit_select(Select),
    pre_visit_table_factor(TableFactor), post_visit_table_factor(TableFactor),
    pre_visit_relation(ObjectName), post_visit_relation(ObjectName),
    pre_visit_expr(Expr), post_visit_expr(Expr),
    pre_visit_value(ValueWithSpan), post_visit_value(ValueWithSpan),
}
