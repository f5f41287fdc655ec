// The two calls that GCC 12's runtime makes and glibc 2.34 lacks, built from older ones.
#include <dlfcn.h>
#include <link.h>
#include <sys/random.h>

#include <cstdint>
#include <cstdlib>
#include <span>

// For std::random_device.
extern "C" uint32_t arc4random() noexcept {
  uint32_t value = 0;
  if (getentropy(&value, sizeof value) != 0) std::abort();
  return value;
}

// Finds the tables for unwinding an exception. A runtime built on an older glibc does not ask.
#ifdef DLFO_STRUCT_HAS_EH_DBASE
// Null before glibc 2.35. It takes no lock, whereas a fork can copy that of dl_iterate_phdr() while
// another thread holds it.
static const auto kGlibcsOwn = reinterpret_cast<int (*)(void*, dl_find_object*)>(
    dlvsym(RTLD_DEFAULT, "_dl_find_object", "GLIBC_2.35"));

extern "C" int _dl_find_object(void* address, dl_find_object* result) noexcept {
  if (kGlibcsOwn) return kGlibcsOwn(address, result);
  struct Search {
    ElfW(Addr) address;
    dl_find_object* result;
  } search{reinterpret_cast<ElfW(Addr)>(address), result};

  const auto look_in = [](dl_phdr_info* object, size_t, void* context) {
    const Search& wanted = *static_cast<Search*>(context);
    bool holds_address = false;
    ElfW(Addr) tables = 0;
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const ElfW(Addr) start = object->dlpi_addr + segment.p_vaddr;
      if (segment.p_type == PT_LOAD) holds_address |= wanted.address - start < segment.p_memsz;
      if (segment.p_type == DLFO_EH_SEGMENT_TYPE) tables = start;
    }
    if (!holds_address) return 0;
    *wanted.result = {};
    wanted.result->dlfo_eh_frame = reinterpret_cast<void*>(tables);  // NOLINT(*-int-to-ptr)
    return 1;
  };
  return dl_iterate_phdr(look_in, &search) == 1 ? 0 : -1;
}
#endif
