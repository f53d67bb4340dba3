-- Gives each record a source and an offset before Fluent Bit buffers it, so that a site counts a retried batch once.
--
-- The source is this run of the shipper, and the offset is the record's number in that run. A file's path and byte
-- offset would not be safe: after a rotation the same pair names a new line, which the site would skip.

---@return string id 128 random bits in hexadecimal
local function create_source_id()
  local file = assert(io.open("/dev/urandom", "rb"))
  local bytes = file:read(16)
  file:close()
  return string.format(string.rep("%02x", 16), bytes:byte(1, 16))
end

local source_id = create_source_id()
local record_count = 0

--- The callback of Fluent Bit's lua filter.
---@param tag string
---@param timestamp number
---@param record table
---@return integer code 2 replaces the record and keeps its timestamp
---@return number timestamp
---@return table record
function stamp_fluent_bit_record(tag, timestamp, record)
  record.source = source_id
  record.offset = record_count
  record_count = record_count + 1
  return 2, timestamp, record
end
