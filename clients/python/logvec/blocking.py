"""One definition of each operation for the blocking and the asyncio classes.

An operation is a coroutine function. On a blocking connection it never suspends, so one step runs it to its end.
"""

import functools
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar, overload

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class Blocking:
    """The operations of a subclass return their results."""


class Asynchronous:
    """The operations of a subclass return coroutines."""


def run_blocking(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Return the result of a coroutine that never suspends. This needs no event loop, and works inside of one."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        result: Result = stop.value
        return result
    coroutine.close()
    raise RuntimeError("an operation on a blocking connection has suspended")


class Operation(Generic[Parameters, Result]):
    """A decorator that makes a coroutine method blocking in the subclasses of Blocking."""

    def __init__(
        self,
        function: Callable[Concatenate[Any, Parameters], Coroutine[Any, Any, Result]],
    ) -> None:
        @functools.wraps(function)
        def call_blocking(*arguments: Any, **options: Any) -> Result:
            return run_blocking(function(*arguments, **options))

        self.function, self.blocking_function = function, call_blocking

    @overload
    def __get__(
        self, instance: Blocking, owner: type
    ) -> Callable[Parameters, Result]: ...
    @overload
    def __get__(
        self, instance: Asynchronous, owner: type
    ) -> Callable[Parameters, Coroutine[Any, Any, Result]]: ...
    @overload
    def __get__(self, instance: None, owner: type) -> Callable[..., Any]: ...
    def __get__(self, instance: object, owner: type) -> Any:
        is_blocking = issubclass(owner, Blocking)
        function: Any = self.blocking_function if is_blocking else self.function
        return function.__get__(instance, owner)
