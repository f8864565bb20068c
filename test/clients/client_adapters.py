"""Adapters that give every client the interface of logvec.Client, so that one test covers all."""

import asyncio
import contextlib
import inspect
import threading

import logvec
from typescript_adapter import open_typescript_constructor

ASYNC_TYPES = (
    logvec.AsyncClient,
    logvec.AsyncCollectionClient,
    logvec.AsyncTransaction,
)


class AsyncAdapter:
    """Runs the coroutines of target on loop, which belongs to another thread."""

    def __init__(self, target, loop):
        self.target, self.loop = target, loop

    def wrap_result(self, value):
        if isinstance(value, list):
            return list(map(self.wrap_result, value))
        return (
            AsyncAdapter(value, self.loop) if isinstance(value, ASYNC_TYPES) else value
        )

    def unwrap_argument(self, value):
        if isinstance(value, list):
            return list(map(self.unwrap_argument, value))
        if inspect.isfunction(value):
            return lambda transaction: asyncio.to_thread(
                value, self.wrap_result(transaction)
            )
        return value.target if isinstance(value, AsyncAdapter) else value

    def __getattr__(self, name):
        attribute = getattr(self.target, name)

        def call_method(*arguments, **options):
            result = attribute(*map(self.unwrap_argument, arguments), **options)
            if inspect.iscoroutine(result):
                result = asyncio.run_coroutine_threadsafe(result, self.loop).result()
            return self.wrap_result(result)

        return call_method if callable(attribute) else attribute


@contextlib.contextmanager
def open_async_constructor():
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()
    try:
        yield lambda *arguments, **options: AsyncAdapter(
            logvec.AsyncClient(*arguments, **options), loop
        )
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()


CONSTRUCTORS = {
    "blocking": lambda: contextlib.nullcontext(logvec.Client),
    "asyncio": open_async_constructor,
    "typescript": open_typescript_constructor,
}
