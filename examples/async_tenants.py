"""Serve several tenants from one asyncio process, each with its own key.

chromadb 1.5.9 shares one HTTP session between all AsyncHttpClient objects of an event
loop, so all of them send the first one's key. A synchronous HttpClient has its own
session: create one per tenant, and call it with asyncio.to_thread.
"""

import asyncio

import chromadb
import httpx
from chromadb.config import Settings
from common import embed_text, get_url_and_key

URL, ADMIN_KEY = get_url_and_key()
DATABASE = "main"
MEMORIES = {"example-ann": "Ann drinks tea", "example-bob": "Bob drinks coffee"}


def create_tenant(admin: httpx.Client, tenant: str) -> str:
    """Create tenant with DATABASE, and return a key of tenant."""
    admin.post("/tenants", json={"name": tenant}).raise_for_status()
    path = f"/tenants/{tenant}"
    admin.post(f"{path}/databases", json={"name": DATABASE}).raise_for_status()
    return str(admin.post(f"{path}/keys").raise_for_status().json()["key"])


async def save_and_find_memory(tenant: str, key: str) -> str:
    client = await asyncio.to_thread(
        chromadb.HttpClient,
        host=URL,
        headers={"x-chroma-token": key},
        tenant=tenant,
        database=DATABASE,
        # HttpClient stores the headers in its Settings, so each client needs its own.
        settings=Settings(anonymized_telemetry=False),
    )
    memories = await asyncio.to_thread(
        client.get_or_create_collection, "memories", embedding_function=None
    )
    text = MEMORIES[tenant]
    await asyncio.to_thread(memories.upsert, "drink", embed_text(text), documents=text)
    result = await asyncio.to_thread(memories.query, embed_text("who drinks what"))
    return f"{tenant}: {result['documents']}"


async def serve_tenants(keys: dict[str, str]) -> None:
    tasks = [save_and_find_memory(tenant, key) for tenant, key in keys.items()]
    print(*await asyncio.gather(*tasks), sep="\n")


with httpx.Client(
    base_url=f"{URL}/api/v2", headers={"x-chroma-token": ADMIN_KEY}, timeout=30
) as admin:
    asyncio.run(serve_tenants({name: create_tenant(admin, name) for name in MEMORIES}))
    for name in MEMORIES:
        admin.delete(f"/tenants/{name}").raise_for_status()
