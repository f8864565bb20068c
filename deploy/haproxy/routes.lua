-- Copies the cluster's routing table into HAProxy's maps. No request runs Lua code.
local POLL_INTERVAL_MS, POLL_TIMEOUT_MS = 200, 500
local url = "http://" .. (os.getenv("LOGVEC_PROXY_ROUTES_LISTEN") or "127.0.0.1:8081") .. "/api/v2/routes"
local admin_key = assert(os.getenv("LOGVEC_ADMIN_KEY"), "LOGVEC_ADMIN_KEY is not set")

-- Returns the first and the second value of each key.
local function parse_table(text)
    local owners, standbys = {}, {}
    for key, owner, standby in text:gmatch("(%S+) (%S*) ?(%S*)[^\n]*\n") do
        owners[key] = owner ~= "" and owner or nil
        standbys[key] = standby ~= "" and standby or nil
    end
    return owners, standbys
end

-- HAProxy 2.6 scans a whole map for each changed key, and its watchdog ends a process that stays out of the event loop.
-- So the task sleeps between groups of keys. The table is a hint, so a mix of two versions is harmless.
local KEYS_PER_GROUP = 32

local function update_map(path, previous, current)
    local change_count = 0
    local function apply_change(change, ...)
        change(path, ...)
        change_count = change_count + 1
        if change_count % KEYS_PER_GROUP == 0 then core.msleep(1) end
    end
    for key, value in pairs(current) do
        if previous[key] ~= value then apply_change(core.set_map, key, value) end
    end
    for key in pairs(previous) do
        if not current[key] then apply_change(core.del_map, key) end
    end
    return current
end

-- HAProxy's HTTP client can return the start of a large body with status 200. Its version must not count as applied.
local function is_complete(response)
    local length = response.headers and response.headers["content-length"]
    return response.body and length and #response.body == tonumber(length[0])
end

core.register_task(function()
    local owners, standbys, previous_status = {}, {}, nil
    while true do
        local response = core.httpclient():get {
            url = url .. "?version=" .. (owners.version or ""),
            headers = { ["x-chroma-token"] = { admin_key } },
            timeout = POLL_TIMEOUT_MS,
        }
        local status = response and response.status
        if status == 200 and is_complete(response) then
            local new_owners, new_standbys = parse_table(response.body)
            owners = update_map("owners.map", owners, new_owners)
            standbys = update_map("standbys.map", standbys, new_standbys)
        elseif status ~= 200 and status ~= 204 and status ~= previous_status then
            core.Warning("logvec: GET " .. url .. " returned status=" .. tostring(status))
        end
        previous_status = status
        core.msleep(POLL_INTERVAL_MS)
    end
end)
