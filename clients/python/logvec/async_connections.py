"""The connection pool of AsyncClient, on aiohttp."""

import asyncio
from collections.abc import Callable

import aiohttp
from yarl import URL

from logvec.connections import POOL_SIZE, ConnectionSettings
from logvec.transport import AttemptError, Request, Response

UNSENT_REQUEST_ERRORS = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError)


async def prevent_repetition(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """Replace the errors after which aiohttp sends a PUT or DELETE again, although the server may have applied it."""
    try:
        return await handler(request)
    except aiohttp.ClientConnectorError:
        raise
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise AttemptError(error, is_unsent=False) from error


class AsyncConnection:
    """It has one session per event loop, because a socket belongs to one."""

    def __init__(self, settings: ConnectionSettings) -> None:
        self.settings = settings
        self.sessions: dict[asyncio.AbstractEventLoop, aiohttp.ClientSession] = {}
        self.is_closed = False

    async def get_session(self) -> aiohttp.ClientSession:
        if self.is_closed:
            raise RuntimeError("the client is closed")
        loop = asyncio.get_running_loop()
        if loop not in self.sessions:
            self.sessions[loop] = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    limit=POOL_SIZE, ssl=self.settings.ssl_context or True
                ),
                timeout=aiohttp.ClientTimeout(self.settings.attempt_timeout_seconds),
                # A cookie of one tenant's response must not be sent for another.
                cookie_jar=aiohttp.DummyCookieJar(),
            )
            for other_loop in self.sessions.copy():
                if other_loop.is_closed():
                    await self.close_session(other_loop)
        return self.sessions[loop]

    async def send_request(self, request: Request) -> Response:
        session = await self.get_session()
        try:
            async with session.request(
                request.method,
                URL(self.settings.origin + request.path, encoded=True),
                data=request.content,
                headers=request.headers,
                allow_redirects=False,
                middlewares=() if request.method == "POST" else (prevent_repetition,),
            ) as response:
                content = await response.read()
        except aiohttp.ClientConnectorCertificateError as error:
            raise error.certificate_error from None
        except (aiohttp.ClientError, TimeoutError) as error:
            is_unsent = isinstance(error, UNSENT_REQUEST_ERRORS)
            raise AttemptError(error, is_unsent) from error
        return Response(
            response.status, content, response.headers.get("Retry-After", "")
        )

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def watch_cancellation(self) -> Callable[[], bool]:
        task = asyncio.current_task()
        if task is None:
            return lambda: False
        # A task can write in its handler of an earlier cancellation.
        earlier_count = task.cancelling()
        return lambda: task.cancelling() > earlier_count

    async def close_session(self, loop: asyncio.AbstractEventLoop) -> None:
        if session := self.sessions.pop(loop, None):
            await session.close()

    async def close(self) -> None:
        self.is_closed = True
        for loop in self.sessions.copy():
            if loop is asyncio.get_running_loop() or loop.is_closed():
                await self.close_session(loop)
            else:
                asyncio.run_coroutine_threadsafe(self.close_session(loop), loop)
