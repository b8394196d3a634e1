//! Search and calibration, through the store's public API.

mod calibration;
mod concurrency;
mod filtered_churn;
mod fixture;
mod pinned_links;
mod recall;
mod reference;
mod replies;
mod scan_levels;
mod scheduling;
mod sorting;
