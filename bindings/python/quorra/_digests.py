"""Tells whether a function is still the one whose runs have counted.

It follows all that the function uses, through the user's own code. Installed code is known by its
name. journal/bugs/a-study-misses-a-change-of-its-function.md says why these are the rules.
"""

from __future__ import annotations

import copyreg
import ctypes
import dis
import functools
import hashlib
import importlib.util
import inspect
import io
import itertools
import sys
from pathlib import Path, PurePath
from types import CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any, Collection, Iterator, NamedTuple

import numpy as np

from quorra.solver import is_installed

_PLAIN = type(None), int, float, complex, str, bytes, PurePath, type(...)
# Their objects have no say in a model. Another seed gives further runs of the same one.
_INERT = (
    *("_thread", "threading", "queue", "_queue", "concurrent.", "multiprocessing.synchronize"),
    *("multiprocessing.queues", "random", "numpy.random", "logging", "tqdm", "mpi4py", "quorra."),
)
_MOST_LAZY_BYTES = 1 << 30  # of an array that may not be in memory


class Model(NamedTuple):
    digest: str
    parts: dict[str, str]  # the digests of the variables that the function itself names
    unseen: list[str]  # what it uses that has no digest
    blanks: frozenset[str]  # globals that are still unset, for some function to set


def model_of(function: Any, blanks: Collection[str] = ()) -> Model:
    """Comments and a new start make no difference. The globals `blanks` count as unset."""
    walk = _Walk(blanks, _scope_of(function))
    return Model(walk.digest(function, "itself"), walk.parts, walk.unseen, frozenset(walk.blanks))


def digest_of(value: Any) -> str:
    return model_of(value).digest


def filled_by(initializer: Any) -> list[str]:
    """The empty globals that a pool's initializer names, and so may fill."""
    if not inspect.isfunction(initializer):
        return []
    named = {
        it: initializer.__globals__.get(it) for it in _names(initializer.__code__, "LOAD_GLOBAL")
    }
    return [name for name, it in named.items() if type(it) in (dict, list, set) and not it]


def _scope_of(function: Any) -> Any:
    """Its own module's code is followed even if that is installed."""
    while isinstance(function, functools.partial):
        function = function.func
    function = inspect.unwrap(function)
    return getattr(
        function if inspect.isroutine(function) else type(function).__call__, "__globals__", None
    )


def _hashed(value: Any) -> str:
    return hashlib.sha256(repr(value).encode()).hexdigest()[:16]


def _codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for inner in filter(inspect.iscode, code.co_consts):
        yield from _codes(inner)


def _steps(code: CodeType) -> list[dis.Instruction]:
    steps = (step for one in _codes(code) for step in dis.get_instructions(one))
    return [step for step in steps if step.opname != "EXTENDED_ARG"]


def _names(code: CodeType, *operations: str) -> list[str]:
    return [*dict.fromkeys(step.argval for step in _steps(code) if step.opname in operations)]


def _used_whole(code: CodeType) -> set[str]:
    """The variables and attributes of which it does not only take an attribute."""
    attributes = "LOAD_ATTR", "LOAD_METHOD"
    return {
        step.argval
        for step, following in itertools.pairwise(_steps(code))
        if step.opname in ("LOAD_GLOBAL", "LOAD_NAME", "LOAD_DEREF", *attributes)
        if following.opname not in attributes
    }


def _imports(code: CodeType, package: str) -> list[str]:
    """A relative import stands for the whole `package`."""
    steps = _steps(code)
    return [
        package if level.argval else step.argval
        for level, step in zip(steps, steps[2:])
        if step.opname == "IMPORT_NAME"
    ]


def _is_the_users(module: ModuleType | None) -> bool:
    """A notebook's has no file, and nor has a folder of modules."""
    if file := getattr(module, "__file__", None):
        return not is_installed(file)
    if module and module.__name__ != "__main__" and module.__name__ in sys.builtin_module_names:
        return False
    return not any(map(is_installed, getattr(module, "__path__", ())))


def _bytes_in(file: str | Path) -> str:
    digest = hashlib.sha256()
    with open(file, "rb") as stream:
        while block := stream.read(1 << 20):
            digest.update(block)
    return digest.hexdigest()


class _Walk:
    def __init__(self, blanks: Collection[str], scope: Any) -> None:
        self._scope = scope
        self.parts: dict[str, str] = {}
        self.unseen: list[str] = []
        self.blanks = set(blanks)
        self._known: dict[int, tuple[Any, str]] = {}  # with the value, so that its id stays its own
        self._imported: set[str] = set()
        self._depth = 0  # of the user's functions

    def digest(self, value: Any, name: str) -> str:
        """`name` is that of the variable which leads to it."""
        if isinstance(value, np.generic):
            value = value.item()
        if isinstance(value, _PLAIN):
            return repr(value) if len(repr(value)) < 16 else _hashed(value)
        if id(value) not in self._known:
            self._known[id(value)] = value, "itself"
            try:
                described = self._described(value, name)
            except Exception:  # it may be any object, and one that cannot be copied raises anything
                described = type(value).__qualname__
                self.unseen.append(f"{name} ({described})")
            self._known[id(value)] = value, _hashed(described)
        return self._known[id(value)][1]

    def _described(self, value: Any, name: str) -> Any:
        def each(*values: Any) -> list[str]:
            return [self.digest(one, name) for one in values]

        kind = type(value)
        if kind in (list, tuple):
            return each(*value)
        if kind in (set, frozenset):
            return sorted(each(*value))
        if kind in (dict, MappingProxyType):
            return sorted(each(*item) for item in [*value.items()])
        if kind is CodeType:
            counts = value.co_argcount, value.co_kwonlyargcount
            arguments = value.co_varnames[: sum(counts)]
            return value.co_code, value.co_names, arguments, counts, each(value.co_consts)
        if kind is FunctionType:
            return self._function(value, name)
        if isinstance(value, ModuleType):
            return self._module(value)
        if isinstance(value, type):
            return self._class(value)
        if isinstance(value, property):
            return each(value.fget, value.fset)
        if isinstance(value, functools.cached_property):
            return each(value.func)
        if inspect.ismethod(value):
            return each(value.__func__, value.__self__)
        if inspect.isbuiltin(value) and isinstance(value.__self__, ModuleType):
            return value.__name__, self._module(value.__self__, [value.__name__])
        if isinstance(value, ctypes.CDLL):
            return _bytes_in(value._name) if Path(value._name).is_file() else value._name
        if isinstance(value, np.vectorize):
            return each(value.pyfunc, value.otypes, value.signature)
        if kind is functools.partial:  # which may also say that it wraps its function
            return each(value.func, value.args, value.keywords)
        if kind is np.ufunc and value.__name__.endswith("(vectorized)"):
            raise TypeError("numpy.frompyfunc hides its function")
        if kind.__module__.startswith("scipy."):  # a copy of these has memory that was never set
            if hasattr(value, "query_ball_tree"):
                return each(kind, value.data, value.boxsize)
            if hasattr(value, "derivatives") and hasattr(value, "get_coeffs"):
                return each(kind, value.get_knots(), value.get_coeffs(), value.ext)
        is_ours = _is_the_users(sys.modules.get(kind.__module__))
        if not is_ours and kind.__module__.startswith(_INERT):
            return kind.__qualname__
        if isinstance(value, io.IOBase) and (value.closed or value.writable()):
            return "a stream"
        if not is_ours and callable(value) and hasattr(value, "__wrapped__"):
            return each(kind, value.__wrapped__)  # and not its cache
        if isinstance(value, (classmethod, staticmethod)):
            return each(value.__func__)
        if not is_ours and hasattr(kind, "__array__"):
            return self._array(value, name), each(dict(getattr(value, "attrs", {})))
        reducer = copyreg.dispatch_table.get(kind, lambda it: it.__reduce_ex__(4))
        recipe: Any = reducer(value)  # all that a copy of it would get
        if isinstance(recipe, str):
            return recipe
        return each(kind, *recipe[:3], *([*one] for one in recipe[3:5] if one))

    def _array(self, value: Any, name: str) -> Any:
        """With its mask, and the labels that pandas and xarray give it."""
        if hasattr(value, "data_vars"):
            return self.digest({it: value[it] for it in value.variables}, name)
        if not isinstance(value, np.ndarray) and getattr(value, "nbytes", 0) > _MOST_LAZY_BYTES:
            raise MemoryError
        array = np.asarray(value)
        if array.dtype.hasobject or array.dtype.names:
            contents = self.digest(array.tolist(), name)
        else:
            contents = hashlib.sha256(np.ascontiguousarray(array).view("u1").data).hexdigest()
        labels: list[Any] = [np.ma.getmaskarray(value)] if np.ma.is_masked(value) else []
        if hasattr(value, "iloc"):
            labels += [it.tolist() for it in value.axes]
        elif hasattr(value, "coords"):
            labels += [value.dims, {it: one.values for it, one in value.coords.items()}]
        return array.shape, str(array.dtype), contents, self.digest(labels, name)

    def _function(self, function: FunctionType, name: str) -> Any:
        code, scope = function.__code__, function.__globals__
        used = {}
        for variable, cell in zip(code.co_freevars, function.__closure__ or ()):
            try:
                used[variable] = cell.cell_contents
            except ValueError:  # it is set only in a branch that was not taken
                continue
        is_theirs = is_installed(code.co_filename) or code.co_filename.startswith("<frozen")
        if is_theirs and scope is not self._scope:
            # It may be a decorator's wrapper, which has its own records too.
            given = [it for it in used.values() if isinstance(it, (*_PLAIN, np.ndarray))]
            inner = [it for it in used.values() if callable(it)]
            inner = [function.__wrapped__] if hasattr(function, "__wrapped__") else inner
            inner += getattr(function, "registry", {}).values()  # of functools.singledispatch
            return code.co_name, scope.get("__name__"), self.digest(given + inner, name)
        for variable in _names(code, "LOAD_GLOBAL", "LOAD_NAME"):
            if scope.get(variable) is None and self._is_set_later(variable, scope):
                self.blanks.add(variable)
            if variable in scope and variable not in {*self.blanks, "__name__"}:
                used[variable] = scope[variable]
        mentioned = [it for one in _codes(code) for it in (*one.co_names, *one.co_consts)]
        whole = _used_whole(code)
        self._depth += 1
        try:
            digests = {
                variable: _hashed(self._module(value, mentioned, whole))
                if isinstance(value, ModuleType) and variable not in whole
                else self.digest(value, variable)
                for variable, value in used.items()
            }
        finally:
            self._depth -= 1
        if not self._depth:
            self.parts |= {it: _hashed(digest) for it, digest in digests.items()}
        imports = [*map(self._source, _imports(code, scope.get("__package__") or "__main__"))]
        own = code, function.__defaults__, function.__kwdefaults__, vars(function)
        return self.digest(own, name), sorted(digests.items()), imports

    @staticmethod
    def _is_set_later(variable: str, scope: dict[str, Any]) -> bool:
        """As by the initializer of a pool."""
        if variable not in scope and variable in sys.modules["builtins"].__dict__:
            return False
        functions = filter(inspect.isfunction, [*scope.values()])
        return any(variable in _names(one.__code__, "STORE_GLOBAL") for one in functions)

    def _module(
        self, module: ModuleType, mentioned: Any = (), whole: Collection[str] = (), above: Any = ()
    ) -> Any:
        """Its variables that are `mentioned`, or else all, as of a module that is used `whole`."""
        if module in above or not _is_the_users(module):
            return module.__name__
        if str(getattr(module, "__file__", "")).endswith(".so"):
            return _bytes_in(str(module.__file__))
        names = [name for name in vars(module) if not name.startswith("__")]
        return [
            (name, self._module(value, () if name in whole else mentioned, whole, (module, *above)))
            if isinstance(value := vars(module)[name], ModuleType)
            else (name, self.digest(value, f"{module.__name__}.{name}"))
            for name in sorted([it for it in names if it in mentioned] or names)
        ]

    def _source(self, name: str) -> Any:
        """Of a module that is imported only once a function runs, and so must not be now."""
        name = name.partition(".")[0]
        if name in self._imported or name == "__main__":
            return name
        self._imported.add(name)
        if not (spec := importlib.util.find_spec(name)):
            return name
        folders = map(Path, spec.submodule_search_locations or ())
        below = [it for one in folders if not is_installed(f"{one}/") for it in one.rglob("*")]
        files = sorted(below) or [Path(spec.origin or "")] * spec.has_location
        described: list[Any] = [name]
        for file in (one for one in files if not is_installed(str(one))):
            if file.suffix == ".py":
                code = compile(file.read_bytes(), file, "exec", dont_inherit=True)
                described += [
                    self.digest(code, name),
                    *map(self._source, filter(None, _names(code, "IMPORT_NAME"))),
                ]
            elif file.suffix == ".so":
                described.append(_bytes_in(file))
        return described

    def _class(self, kind: type) -> Any:
        module = sys.modules.get(kind.__module__)
        if not _is_the_users(module) and vars(module) is not self._scope:
            return kind.__name__
        members = {
            name: value
            for name, value in vars(kind).items()
            if inspect.isfunction(value)
            or name == "__call__"
            or not name.startswith(("__", "_abc_"))
            if not inspect.ismemberdescriptor(value)
        }
        digests = [
            (it, self.digest(members[it], f"{kind.__name__}.{it}")) for it in sorted(members)
        ]
        return kind.__name__, self.digest(kind.__bases__, kind.__name__), digests
