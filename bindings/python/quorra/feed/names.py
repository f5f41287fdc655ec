"""What the name and the attributes of a variable say that it is.

These are the feed's only guesses about a file's arrays. A name that matches makes a variable a
candidate, which is then checked, or else the run is refused. See journal/feed-mesh-and-times.md.
"""

from __future__ import annotations

import re

from quorra.feed.decoding import Variable

# Names are matched in lower case, and with only their letters and digits.
_PLACE = (
    "(?:(?:cell|face|node|edge|elem|element|vert|vertex|vertice|point|pt|corner|center|centre"
    "|centroid|coord|coordinate|coordnt|pos|position|loc|location|mesh|h?grid|net|flowelem"
    "|flowlink|link|schism|nav|utm|geo|axis|axe)s?|[123]d)"
)
_BEFORE, _AFTER = rf"(?:{_PLACE}|\d)*", f"(?:{_PLACE}|cc?|cor|val|value|rho|psi|[mpuvz])?s?"
_BY_NAME = {
    "x": f"{_BEFORE}(?:xx?|[gxr]?(?:long?|longitude)|easting){_AFTER}{_PLACE}*",
    "y": f"{_BEFORE}(?:yy?|[gxr]?(?:lat|latitude)|northing){_AFTER}{_PLACE}*",
}
_BY_CF = {
    "x": r"x|xc|geox|r?lon|longitude|easting|(projection_x|grid_longitude).*|degrees?_?e(ast)?",
    "y": r"y|yc|geoy|r?lat|latitude|northing|(projection_y|grid_latitude).*|degrees?_?n(orth)?",
    "z": r"z",
    "time": r"t|times?|\w+ +since .*",
    "layer": r"layers?|lev|levels?|depth|height|sigma",
}
_LISTS = "xyz?|lonlat|latlon|tris?|triangles?|simplices|quads?|volumes|nv|ikle"
_TABLE = rf"(?:(?:{_PLACE}|{_LISTS})\d*)+(?:index|indexe|indice|id)?s?"
_MESH = "coord|topolog|connect|geometr|easting|northing|longitude|latitude"


def plain(name: str) -> str:
    return re.sub("[^a-z0-9]", "", name.lower())


def role_of(name: str, variable: Variable | None = None) -> str | None:
    """Of a dimension or a variable: x, y, z, time or layer."""
    if variable and is_lead(variable):
        return "time"
    clues = "standard_name", "axis", "_CoordinateAxisType", "units"
    for clue in [*(map(variable.text, clues) if variable else ()), name]:
        for role, spellings in _BY_CF.items():
            if re.fullmatch(spellings, clue.lower()):
                return role
    for role, spellings in _BY_NAME.items() if variable else ():
        if re.fullmatch(spellings, plain(name)):
            return role
    return None


def is_table(name: str) -> bool:
    """Of points, or of the corners of cells."""
    return bool(re.fullmatch(_TABLE, plain(name)) or re.search(_MESH, plain(name)))


def lists_corners(name: str) -> bool:
    """And not points, nor the cells that are beside something."""
    others = "coord|loc|(cell|face|edge)s?(ind[a-z]+|ids?)$|(cell|face|edge|node)(cell|face|edge)s$"
    return is_table(name) and not re.search(others, plain(name))


def speaks_of_mesh(words: str) -> bool:
    """Of a name or a description, which may well be of something that cannot be read."""
    is_vertical = re.search(r"sigma|layer|level|vertical|time|(\b|_)[sz](\b|_)", words.lower())
    return bool(re.search(_MESH, words.lower())) and not is_vertical


def may_place(name: str) -> bool:
    return is_table(name) or any(re.fullmatch(one, plain(name)) for one in _BY_NAME.values())


def is_gauge(name: str) -> bool:
    return bool(
        re.search("gau?ge|station|probe|(?<![a-z])n?(obs|site)|section|boundary", name.lower())
    )


def is_stack(dimension: str) -> bool:
    """Of layers, or of an ensemble's members, which are not steps."""
    stacks = "layer|laydim|siglay|siglev|sigma|^s_(rho|w)$|^kmax|reali[sz]ation|member|ensemble"
    return bool(re.search(stacks, dimension.lower()))


def is_ensemble(dimension: str, scale: Variable | None, is_alone: bool) -> bool:
    """Whether each of its indices is a run. An axis that `is_alone` may be a frame's members."""
    clues = [*map(scale.text, ("standard_name", "axis", "_CoordinateAxisType"))] if scale else []
    plainly = r"n?(reali[sz]ations?|ens(emble)?s?(members?)?)(id|index|number)?\d*"
    likely = r"n?(member|run|scenario|sample|event|simulation|number)s?(id|index)?"
    return any(re.fullmatch(plainly, plain(it)) or it == "E" for it in clues) or bool(
        re.fullmatch(plainly if is_alone else f"{plainly}|{likely}", plain(dimension))
    )


def is_origin(name: str) -> bool:
    """Of an attribute that places a whole grid, as WRF's CEN_LON does."""
    origins = "[xy]?origin[xy]?|[xy]ll(corner|center)|cen(lon|lat)|[ij]parentstart"
    return bool(re.fullmatch(origins, plain(name)))


def is_start(name: str) -> bool:
    return plain(name) in ("starttime", "timestart", "tstart", "timeoffset", "timeorigin")


def is_reference_time(one: Variable) -> bool:
    """Whether it says when a forecast began, which is not when its values are for."""
    starts = (
        "(forecast)?(ref|reference|init|initial|initiali[sz]ation|analysis|base|run)(time|date)"
    )
    labels = one.name, *map(one.text, ("standard_name", "long_name", "_CoordinateAxisType"))
    return any(re.fullmatch(rf"{starts}(offorecast)?\d*", plain(label)) for label in labels)


def is_lead(one: Variable) -> bool:
    """Whether it says how long after a forecast's start its values are."""
    leads = "lead(time)?s?|(forecast|fcst)(period|time|hour|offset)|fhr|predictiontimedelta"
    is_named = any(
        re.fullmatch(rf"({leads})\d*", plain(label))
        for label in (one.name, one.text("standard_name"))
    )
    return is_named and one.is_numeric and " since " not in one.units()


def is_time(name: str) -> bool:
    before = "(res|sim|simulation|model|out|output|ocean|valid|solution|save|x)?"
    units = "(s|secs?|seconds|min|minutes|h|hours|days)"
    after = f"(date)?(stamp|value|point|whole|str|string)?s?(in)?{units}?"
    return name == "t" or bool(re.fullmatch(f"{before}(time|date|datetime){after}", plain(name)))
