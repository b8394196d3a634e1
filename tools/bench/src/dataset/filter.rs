//! Search filters over the generated fields: their query syntax and their reference semantics.

use super::catalog::{NUMERIC_LIMIT, find_category, get_category_start};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// The fraction of the documents that are the isolated matches of `FilterKind::Isolated`.
const ISOLATED_SELECTIVITY: f64 = 0.00002;
/// Their taxonomy values are up to this far from the query's, so their distances vary.
const MAX_ISOLATED_OFFSET: u32 = NUMERIC_LIMIT / 100;

/// Bounds are inclusive.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Serialize, Deserialize)]
pub enum Filter {
    #[default]
    All,
    Price(u32, u32),
    Taxonomy(u32, u32),
    Category(u16),
    /// Any category but this one, at up to this price.
    OtherCategoryUpToPrice(u16, u32),
    OtherCategory(u16),
    /// A list of consecutive categories.
    Categories(u16, u16),
    OutsideTaxonomy(u32, u32),
    /// A range of taxonomy values, at up to this price.
    TaxonomyUpToPrice(u32, u32, u32),
    /// The union of two ranges of taxonomy values.
    EitherTaxonomy([(u32, u32); 2]),
}

impl Filter {
    /// Tests the fields that are written together with the vector.
    pub fn matches_taxonomy(self, taxonomy: u32) -> bool {
        match self {
            Self::All | Self::Price(..) => true,
            Self::Taxonomy(lower, upper) | Self::TaxonomyUpToPrice(lower, upper, _) => {
                (lower..=upper).contains(&taxonomy)
            }
            Self::OutsideTaxonomy(lower, upper) => !(lower..=upper).contains(&taxonomy),
            Self::EitherTaxonomy(ranges) => {
                (ranges.iter()).any(|&(lower, upper)| (lower..=upper).contains(&taxonomy))
            }
            Self::Category(category) => find_category(taxonomy) == category,
            Self::OtherCategory(category) | Self::OtherCategoryUpToPrice(category, _) => {
                find_category(taxonomy) != category
            }
            Self::Categories(first, last) => (first..=last).contains(&find_category(taxonomy)),
        }
    }

    /// Returns inclusive bounds on the taxonomy and the price of every match.
    pub fn get_enclosing_ranges(self) -> [[u32; 2]; 2] {
        const ANY: [u32; 2] = [0, u32::MAX];
        let enclose_categories =
            |first, last| [get_category_start(first), get_category_start(last + 1)];
        match self {
            Self::Price(lower, upper) => [ANY, [lower, upper]],
            Self::Taxonomy(lower, upper) => [[lower, upper], ANY],
            Self::Category(category) => [enclose_categories(category, category), ANY],
            Self::Categories(first, last) => [enclose_categories(first, last), ANY],
            Self::TaxonomyUpToPrice(lower, upper, price) => [[lower, upper], [0, price]],
            _ => [ANY, ANY],
        }
    }

    pub fn matches_price(self, price: u32) -> bool {
        match self {
            Self::Price(lower, upper) => (lower..=upper).contains(&price),
            Self::OtherCategoryUpToPrice(_, upper) | Self::TaxonomyUpToPrice(_, _, upper) => {
                price <= upper
            }
            _ => true,
        }
    }
}

impl fmt::Display for Filter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::All => write!(formatter, "*"),
            Self::Price(lower, upper) => write!(formatter, "(@price:[{lower} {upper}])"),
            Self::Taxonomy(lower, upper) => write!(formatter, "(@taxonomy:[{lower} {upper}])"),
            Self::Category(category) => write!(formatter, "(@cat:{{c{category}}})"),
            Self::OtherCategoryUpToPrice(category, upper) => {
                write!(formatter, "(-@cat:{{c{category}}} @price:[-inf {upper}])")
            }
            Self::OtherCategory(category) => write!(formatter, "(-@cat:{{c{category}}})"),
            Self::Categories(first, last) => {
                let tags = Vec::from_iter((*first..=*last).map(|category| format!("c{category}")));
                write!(formatter, "(@cat:{{{}}})", tags.join("|"))
            }
            Self::OutsideTaxonomy(lower, upper) => {
                write!(formatter, "(-@taxonomy:[{lower} {upper}])")
            }
            Self::TaxonomyUpToPrice(lower, upper, price) => {
                write!(
                    formatter,
                    "(@taxonomy:[{lower} {upper}] @price:[-inf {price}])"
                )
            }
            Self::EitherTaxonomy(ranges) => {
                let [first, second] = ranges.map(|(lower, upper)| Self::Taxonomy(lower, upper));
                write!(formatter, "({first}|{second})")
            }
        }
    }
}

/// How a filter is chosen for each query. The number is the fraction of documents that match.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum FilterKind {
    #[default]
    None,
    /// Independent of the vectors.
    Price(f64),
    /// The query's category and its neighbors in the taxonomy.
    Correlated(f64),
    /// Whole categories that do not include the query's.
    Distant(f64),
    /// Everything but the query's category and its neighbors in the taxonomy.
    Outside(f64),
    /// Distant categories and a price limit, which are equally selective.
    Conjunction(f64),
    /// Distant categories, and a few documents of a category that is near the query's.
    Isolated(f64),
    /// The query's category as a TAG.
    Category,
    /// Any category but the query's, as a negated TAG.
    NotCategory,
    /// A TAG list of this many categories, from one that is as popular as a random document's.
    DistantCategories(u16),
    /// Half of the queries unfiltered, the others of all kinds.
    Mixed,
}

impl FilterKind {
    pub fn create_filter(self, query_taxonomy: u32, query_price: u32) -> Filter {
        let create_range = |center: u32, selectivity: f64| {
            let width = ((selectivity * f64::from(NUMERIC_LIMIT)).round() as u32).max(1);
            let lower = center.saturating_sub(width / 2).min(NUMERIC_LIMIT - width);
            (lower, lower + width - 1)
        };
        let category = find_category(query_taxonomy);
        let opposite_taxonomy = (query_taxonomy + NUMERIC_LIMIT / 2) % NUMERIC_LIMIT;
        match self {
            Self::None => Filter::All,
            Self::Price(selectivity) => {
                let (lower, upper) = create_range(query_price, selectivity);
                Filter::Price(lower, upper)
            }
            Self::Correlated(selectivity) => {
                let (lower, upper) = create_range(query_taxonomy, selectivity);
                Filter::Taxonomy(lower, upper)
            }
            Self::Distant(selectivity) => {
                let (lower, upper) = create_range(opposite_taxonomy, selectivity);
                Filter::Taxonomy(lower, upper)
            }
            Self::Outside(selectivity) => {
                let (lower, upper) = create_range(query_taxonomy, 1.0 - selectivity);
                Filter::OutsideTaxonomy(lower, upper)
            }
            Self::Conjunction(selectivity) => {
                let (lower, upper) = create_range(opposite_taxonomy, selectivity.sqrt());
                Filter::TaxonomyUpToPrice(lower, upper, create_range(0, selectivity.sqrt()).1)
            }
            Self::Isolated(selectivity) => {
                let center = query_taxonomy + query_price % MAX_ISOLATED_OFFSET;
                Filter::EitherTaxonomy([
                    create_range(opposite_taxonomy, selectivity),
                    create_range(center, ISOLATED_SELECTIVITY),
                ])
            }
            Self::Category => Filter::Category(category),
            Self::NotCategory => Filter::OtherCategory(category),
            Self::DistantCategories(count) => {
                let first = find_category(opposite_taxonomy);
                Filter::Categories(first, first + count - 1)
            }
            Self::Mixed => match query_price % 10 {
                0 => Self::Price(0.3).create_filter(query_taxonomy, query_price),
                1 => Self::Price(0.002).create_filter(query_taxonomy, query_price),
                2 => Self::Distant(0.02).create_filter(query_taxonomy, query_price),
                3 => Filter::Category(category),
                4 => Filter::OtherCategoryUpToPrice(category, NUMERIC_LIMIT / 2),
                _ => Filter::All,
            },
        }
    }
}

impl FromStr for FilterKind {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (name, argument) = text.split_once(':').unwrap_or((text, ""));
        let selectivity = (argument.parse().ok()).filter(|value| *value > 0.0 && *value <= 1.0);
        let count = (argument.parse().ok()).filter(|count| (1..=1000).contains(count));
        let kind = match name {
            _ if text == "none" => Some(Self::None),
            _ if text == "category" => Some(Self::Category),
            _ if text == "not-category" => Some(Self::NotCategory),
            _ if text == "mixed" => Some(Self::Mixed),
            "price" => selectivity.map(Self::Price),
            "correlated" => selectivity.map(Self::Correlated),
            "distant" => selectivity.map(Self::Distant),
            "outside" => selectivity.map(Self::Outside),
            "conjunction" => selectivity.map(Self::Conjunction),
            "isolated" => selectivity.map(Self::Isolated),
            "distant-categories" => count.map(Self::DistantCategories),
            _ => None,
        };
        kind.ok_or_else(|| {
            format!(
                "filter {text} is invalid: expected none, mixed, category, not-category, \
                 distant-categories:N with 1 <= N <= 1000, or price:F, correlated:F, distant:F, \
                 outside:F, conjunction:F or isolated:F with 0 < F <= 1"
            )
        })
    }
}
