"""The variables that a field has in a Dataset."""

# The suffix, the statistic (or the axis that has one at each place), the plane and the meaning.
VARIABLES = [
    ("", "percentile", "estimate", "percentile of {} over the runs"),
    ("_lower", "percentile", "lower", "lower bound on the exact percentile of {}"),
    ("_upper", "percentile", "upper", "upper bound on the exact percentile of {}"),
    (
        "_rank_error",
        "percentile",
        "rank_error",
        "bound on the rank error of the percentile of {}, as a fraction of the runs",
    ),
    *(
        (
            f"_confidence_{end}",
            "percentile",
            f"confidence_{end}",
            end + " end of the 95% confidence interval for the true percentile of {}",
        )
        for end in ("lower", "upper")
    ),
    ("_min", "min", "estimate", "minimum of {} over the runs"),
    ("_max", "max", "estimate", "maximum of {} over the runs"),
    (
        "_exceedance",
        "threshold",
        "estimate",
        "share of the runs in which {} is above the threshold",
    ),
    ("_exceedance_lower", "threshold", "lower", "lower bound on the exceedance of {}"),
    ("_exceedance_upper", "threshold", "upper", "upper bound on the exceedance of {}"),
]
MOMENTS = [
    ("_mean", "mean", "estimate", "mean of {} over the runs"),
    ("_mean_margin", "mean", "rank_error", "bound on the error of the mean of {}"),
    ("_sd", "sd", "estimate", "standard deviation of {} over the runs"),
    ("_sd_margin", "sd", "rank_error", "bound on the error of the standard deviation of {}"),
    ("_skewness", "skewness", "estimate", "skewness of {} over the runs"),
    ("_skewness_margin", "skewness", "rank_error", "bound on the error of the skewness of {}"),
    ("_kurtosis", "kurtosis", "estimate", "kurtosis of {} over the runs"),
    ("_kurtosis_margin", "kurtosis", "rank_error", "bound on the error of the kurtosis of {}"),
]
SENSITIVITY = [
    (
        "_sensitivity",
        "input",
        "estimate",
        "share of the variance of {} that is due to the input alone",
    ),
    (
        "_sensitivity_margin",
        "input",
        "rank_error",
        "likely bound on the error of the input's share of the variance of {}",
    ),
    (
        "_unexplained",
        "unexplained",
        "estimate",
        "share of the variance of {} that no input explains alone",
    ),
    (
        "_main_input",
        "main_input",
        "estimate",
        "index of the input with the largest share of the variance of {}",
    ),
]
RATES = [
    ("_level", "level", "estimate", "return level of {}"),
    (
        "_level_upper",
        "level",
        "upper",
        "the most that missing runs could make the return level of {}",
    ),
    *(
        (
            f"_level_confidence_{end}",
            "level",
            f"confidence_{end}",
            end + " end of the approximate 95% confidence interval for the return level of {}",
        )
        for end in ("lower", "upper")
    ),
    ("_rate", "rate", "estimate", "annual rate at which {} is above the threshold"),
    ("_rate_lower", "rate", "lower", "lower bound on the annual rate of {}"),
    ("_rate_upper", "rate", "upper", "upper bound on the annual rate of {}, with the missing runs"),
]
CHANGES = [
    ("_change", "percentile", "estimate", "percentile of the change of {} from {}"),
    ("_change_level", "level", "estimate", "return level of the change of {} from {}"),
    (
        "_change_level_upper",
        "level",
        "upper",
        "the most that missing draws could make the return level of the change of {} from {}",
    ),
]
# A change from or to dry ground is NaN. These tell its direction.
DIRECTIONS = [
    (
        "_change_above_zero",
        "exceed:0",
        "estimate",
        "share of the draws in which the change of {} from {} is above 0",
    ),
    (
        "_change_rate_at_zero",
        "rate:0",
        "estimate",
        "annual rate at which the change of {} from {} is above 0",
    ),
]
# What takes the place of some of those, in a field whose low values are the worse.
FROM_BELOW = {
    "_level_upper": (
        "_level_lower",
        "level",
        "lower",
        "the least that missing runs could make the return level of {}",
    ),
    "_rate": ("_rate", "rate", "estimate", "annual rate at which {} is at most the threshold"),
    "_change_rate_at_zero": (
        "_change_rate_at_zero",
        "rate:0",
        "estimate",
        "annual rate at which the change of {} from {} is at most 0",
    ),
    "_change_level_upper": (
        "_change_level_lower",
        "level",
        "lower",
        "the least that missing draws could make the return level of the change of {} from {}",
    ),
}
IN_FIELD_UNITS = {"percentile", "min", "max", "mean", "sd", "level"}


def attrs_of(meaning: str, units: str = "") -> dict[str, str]:
    return {"long_name": meaning, "units": units} if units else {"long_name": meaning}


def companions_of(suffix: str, listed: list[tuple[str, str, str, str]]) -> list[tuple[str, str]]:
    """The statistic and the plane of each variable that one pass of the ranks finds with it."""

    def pass_of(suffix: str, statistic: str, plane: str, _: str) -> tuple[str, bool, bool]:
        return {"max": "min"}.get(statistic, statistic), "_change" in suffix, "confidence" in plane

    own = next(pass_of(*one) for one in listed if one[0] == suffix)
    return [(one[1], one[2]) for one in listed if pass_of(*one) == own]
