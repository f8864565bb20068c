import { CollectionClient } from "./collection.js";
import { convertFields, convertOptions, copyGetters, escapeName } from "./encoding.js";
import { TransportPool } from "./pool.js";
import { createQuery, parseNeighbors } from "./records.js";
import type { Transport } from "./transport.js";
import type {
  BinEntry,
  ClientOptions,
  CollectionSettings,
  DatabaseInfo,
  DeleteOptions,
  KeyInfo,
  KeyOptions,
  KeyWithSecret,
  ListOptions,
  Neighbor,
  Quota,
  ReadOptions,
  TenantInfo,
  Usage,
  Vector,
} from "./types.js";

const SHARED_POOL = Symbol("pool");

function createCollectionBody(name: string, options: CollectionSettings): object {
  const { space, ...settings } = copyGetters(options);
  if (space == null) return { ...settings, name };
  if (settings.configuration?.hnsw || settings.configuration?.spann) {
    throw new TypeError(`space=${space} excludes hnsw and spann in configuration`);
  }
  return { ...settings, name, configuration: { ...settings.configuration, hnsw: { space } } };
}

async function fetchList<Entry>(transport: Transport, route: string, page: ListOptions): Promise<Entry[]> {
  const query = String(new URLSearchParams(convertOptions(page) as Record<string, string>));
  return (await transport.sendRead<object[]>(query ? `${route}?${query}` : route)).map(convertFields<Entry>);
}

async function sendDelete(
  transport: Transport,
  parentRoute: string,
  name: string,
  { permanent }: DeleteOptions,
): Promise<void> {
  const headers = permanent === true ? { "x-logvec-permanent": "true" } : undefined;
  await transport.sendUnkeyedWrite("DELETE", `${parentRoute}/${escapeName(name)}`, undefined, headers);
}

/** A client of one tenant and database. */
export class Client {
  readonly tenant: string;
  readonly database: string;
  readonly #key: string | undefined;
  readonly #pool: TransportPool;
  readonly #ownsPool: boolean;
  readonly #databasePath: string;
  readonly #root: Transport;
  readonly #tenant: Transport;
  readonly #database: Transport;

  /** Sends no request. url is that of a query node or a load balancer, without /api/v2. */
  constructor(url: string, key?: string, options: ClientOptions = {}) {
    // The error of node:http could quote the secret.
    if (key && !/^[ -~]+$/.test(key)) {
      throw new TypeError("expected a key of printable ASCII characters, without a line break");
    }
    const sharedPool = (options as { [SHARED_POOL]?: TransportPool })[SHARED_POOL];
    // An option that is present but undefined must not select the default tenant.
    const scope = { tenant: "default_tenant", database: "default_database", ...copyGetters(options) };
    this.tenant = scope.tenant;
    this.database = scope.database;
    const tenantPath = `/tenants/${escapeName(this.tenant)}`;
    this.#databasePath = `${tenantPath}/databases/${escapeName(this.database)}`;
    this.#key = key;
    this.#pool = sharedPool ?? new TransportPool(url, options);
    this.#ownsPool = !sharedPool;
    this.#root = this.#pool.openTransport("", key);
    this.#tenant = this.#pool.openTransport(tenantPath, key);
    this.#database = this.#pool.openTransport(this.#databasePath, key);
  }

  /** Returns a client that sends only key, and shares this one's connections. */
  forTenant(tenant: string, key: string | undefined, database = this.database): Client {
    const options = { tenant, database, [SHARED_POOL]: this.#pool };
    return new Client("", key, options);
  }

  forDatabase(database: string): Client {
    // Unlike undefined, an empty name is refused.
    return this.forTenant(this.tenant, this.#key, database ?? "");
  }

  /** Closes the connections, unless this client only shares them. Idle connections do not keep a process running. */
  close(): void {
    if (this.#ownsPool) this.#pool.connection.close();
  }

  #openCollection(fields: object): CollectionClient {
    return new CollectionClient(fields, (suffix) => this.#pool.openTransport(this.#databasePath + suffix, this.#key));
  }

  async createCollection(name: string, settings: CollectionSettings = {}): Promise<CollectionClient> {
    const body = createCollectionBody(name, settings);
    return this.#openCollection(await this.#database.sendUnkeyedWrite("POST", "collections", body));
  }

  /** If the collection exists, settings have no effect. */
  async getOrCreateCollection(name: string, settings: CollectionSettings = {}): Promise<CollectionClient> {
    const body = { ...createCollectionBody(name, settings), getOrCreate: true };
    return this.#openCollection(await this.#database.sendRepeatableWrite("collections", body));
  }

  async getCollection(name: string): Promise<CollectionClient> {
    return this.#openCollection(await this.#database.sendRead(`collections/${escapeName(name)}`));
  }

  async getCollectionById(id: string): Promise<CollectionClient> {
    return this.#openCollection(await this.#database.sendRead(`collections/by-id/${escapeName(id)}`));
  }

  async listCollections(page: ListOptions = {}): Promise<CollectionClient[]> {
    return (await fetchList<object>(this.#database, "collections", page)).map((info) => this.#openCollection(info));
  }

  countCollections(): Promise<number> {
    return this.#database.sendRead("collections_count");
  }

  deleteCollection(name: string, options: DeleteOptions = {}): Promise<void> {
    return sendDelete(this.#database, "collections", name, options);
  }

  /** Returns the nearest records of collections, which have this client's database, one space and one dimension. */
  async queryCollections(
    collections: readonly CollectionClient[],
    vector: Vector,
    options: ReadOptions = {},
  ): Promise<Neighbor[]> {
    const body = { ...createQuery([vector], options), collections: collections.map((collection) => collection.id) };
    return parseNeighbors(await this.#database.sendRead("query", body), 0);
  }

  listDeletedCollections(page: ListOptions = {}): Promise<BinEntry[]> {
    return fetchList(this.#database, "deleted_collections", page);
  }

  /** Restores an entry of listDeletedCollections, with a new ID. */
  async restoreCollection(deletedId: string, options: { name?: string } = {}): Promise<CollectionClient> {
    const route = `deleted_collections/${escapeName(deletedId)}/restore`;
    return this.#openCollection(await this.#database.sendUnkeyedWrite("POST", route, options));
  }

  async purgeCollection(deletedId: string): Promise<void> {
    await this.#database.sendUnkeyedWrite("POST", `deleted_collections/${escapeName(deletedId)}/purge`, {});
  }

  async createDatabase(name: string): Promise<void> {
    await this.#tenant.sendUnkeyedWrite("POST", "databases", { name });
  }

  async getDatabase(name: string): Promise<DatabaseInfo> {
    return this.#tenant.sendRead(`databases/${escapeName(name)}`);
  }

  listDatabases(page: ListOptions = {}): Promise<DatabaseInfo[]> {
    return fetchList(this.#tenant, "databases", page);
  }

  deleteDatabase(name: string, options: DeleteOptions = {}): Promise<void> {
    return sendDelete(this.#tenant, "databases", name, options);
  }

  listDeletedDatabases(page: ListOptions = {}): Promise<BinEntry[]> {
    return fetchList(this.#tenant, "deleted_databases", page);
  }

  async restoreDatabase(deletedId: string, options: { name?: string } = {}): Promise<DatabaseInfo> {
    return this.#tenant.sendUnkeyedWrite("POST", `deleted_databases/${escapeName(deletedId)}/restore`, options);
  }

  async purgeDatabase(deletedId: string): Promise<void> {
    await this.#tenant.sendUnkeyedWrite("POST", `deleted_databases/${escapeName(deletedId)}/purge`, {});
  }

  async getTenant(): Promise<TenantInfo> {
    return convertFields(await this.#tenant.sendRead(""));
  }

  async updateTenant(changes: { resourceName: string }): Promise<void> {
    await this.#tenant.sendUnkeyedWrite("PATCH", "", changes);
  }

  async getUsage(): Promise<Usage> {
    return convertFields(await this.#tenant.sendRead("usage"));
  }

  async getQuota(): Promise<Quota> {
    return convertFields(await this.#tenant.sendRead("quota"));
  }

  // The remaining methods need the admin key.

  /** Replaces the quota of this client's tenant. An omitted limit is removed. */
  async setQuota(limits: Quota): Promise<void> {
    await this.#tenant.sendUnkeyedWrite("PUT", "quota", limits);
  }

  /** Changes the given limits, and returns all. */
  async updateQuota(limits: Quota): Promise<Quota> {
    return convertFields(await this.#tenant.sendUnkeyedWrite("PATCH", "quota", limits));
  }

  /** Creates a key for this client's tenant. Only this result has its secret. */
  async createKey(options: KeyOptions = {}): Promise<KeyWithSecret> {
    const body = { ...copyGetters(options), expiresAt: options.expiresAt?.toISOString() };
    return convertFields(await this.#tenant.sendUnkeyedWrite("POST", "keys", body));
  }

  listKeys(page: ListOptions = {}): Promise<KeyInfo[]> {
    return fetchList(this.#tenant, "keys", page);
  }

  async rotateKey(keyId: string): Promise<KeyWithSecret> {
    return convertFields(await this.#tenant.sendUnkeyedWrite("POST", `keys/${escapeName(keyId)}/rotate`));
  }

  revokeKey(keyId: string): Promise<void> {
    return sendDelete(this.#tenant, "keys", keyId, {});
  }

  /** Creates a tenant without a database. */
  async createTenant(name: string): Promise<void> {
    await this.#root.sendUnkeyedWrite("POST", "tenants", { name });
  }

  listTenants(page: ListOptions = {}): Promise<TenantInfo[]> {
    return fetchList(this.#root, "tenants", page);
  }

  async suspendTenant(name: string): Promise<void> {
    await this.#root.sendUnkeyedWrite("POST", `tenants/${escapeName(name)}/suspend`);
  }

  async resumeTenant(name: string): Promise<void> {
    await this.#root.sendUnkeyedWrite("POST", `tenants/${escapeName(name)}/resume`);
  }

  deleteTenant(name: string, options: DeleteOptions = {}): Promise<void> {
    return sendDelete(this.#root, "tenants", name, options);
  }
}
