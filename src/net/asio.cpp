// Asio's compiled part. Its own error categories are destroyed at exit, while a client's thread still uses
// them. So the four functions that give them are renamed away, and replaced by ones whose objects stay.

#ifdef ASIO_SEPARATE_COMPILATION

#include <asio/error.hpp>

// NOLINTBEGIN(readability-identifier-naming)
#define system_category mortal_system_category
#define get_netdb_category mortal_netdb_category
#define get_addrinfo_category mortal_addrinfo_category
#define get_misc_category mortal_misc_category
// NOLINTEND(readability-identifier-naming)
#include <asio/impl/error.ipp>
#include <asio/impl/error_code.ipp>
#undef system_category
#undef get_netdb_category
#undef get_addrinfo_category
#undef get_misc_category

#include <asio/impl/src.hpp>

namespace asio {
namespace {

template <class Category>
const error_category& undying() {
  static const Category* const kCategory = new Category;
  return *kCategory;
}

}  // namespace

const error_category& system_category() { return undying<detail::mortal_system_category>(); }
const error_category& error::get_netdb_category() { return undying<detail::netdb_category>(); }
const error_category& error::get_addrinfo_category() { return undying<detail::addrinfo_category>(); }
const error_category& error::get_misc_category() { return undying<detail::misc_category>(); }

}  // namespace asio

#endif
