#include "server/version.h"

#include <absl/strings/escaping.h>
#include <link.h>

#include <algorithm>

namespace tenantdb::server {
namespace {

constexpr std::size_t kBuildIdBytes = 6;

std::size_t align_note_bytes(std::size_t byte_count) {
  return (byte_count + 3) / 4 * 4;
}

// The first object is the program itself, so it returns nonzero to end the iteration.
int find_build_id(dl_phdr_info* object, std::size_t /*size*/, void* result) {
  for (const auto* segment = object->dlpi_phdr; segment != object->dlpi_phdr + object->dlpi_phnum;
       ++segment) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader reports addresses as integers.
    const char* const start = reinterpret_cast<const char*>(object->dlpi_addr + segment->p_vaddr);
    for (std::size_t offset = 0; segment->p_type == PT_NOTE && offset < segment->p_memsz;) {
      const auto& note = *reinterpret_cast<const ElfW(Nhdr)*>(start + offset);
      offset += sizeof note + align_note_bytes(note.n_namesz);
      if (note.n_type == NT_GNU_BUILD_ID) {
        *static_cast<std::string*>(result) = absl::BytesToHexString(
            {start + offset, std::min<std::size_t>(note.n_descsz, kBuildIdBytes)});
      }
      offset += align_note_bytes(note.n_descsz);
    }
  }
  return 1;
}

}  // namespace

std::string get_build_id() {
  std::string id;
  dl_iterate_phdr(find_build_id, &id);
  return id;
}

const char* get_version() {
  return TENANTDB_VERSION;
}

}  // namespace tenantdb::server
