#pragma once

#include <string_view>

namespace larch::gtm {

// Declares the functions of library/call_outs.cpp to GT.M. Outputs need no room, as they are in the library.
inline constexpr std::string_view kCallOutTable = R"($larch_gtm_library
begin: gtm_status_t larch_m_begin() : SIGSAFE
equals: gtm_status_t larch_m_equals(I:gtm_string_t*, I:gtm_string_t*) : SIGSAFE
has: gtm_status_t larch_m_has(I:gtm_string_t*, I:gtm_string_t*) : SIGSAFE
set: gtm_status_t larch_m_set(I:gtm_string_t*, I:gtm_string_t*) : SIGSAFE
increment: gtm_status_t larch_m_increment(I:gtm_string_t*, I:gtm_string_t*) : SIGSAFE
kill: gtm_status_t larch_m_kill(I:gtm_string_t*) : SIGSAFE
zkill: gtm_status_t larch_m_zkill(I:gtm_string_t*) : SIGSAFE
commit: gtm_status_t larch_m_commit(O:gtm_long_t*) : SIGSAFE
sum: gtm_status_t larch_m_sum(I:gtm_long_t, O:gtm_string_t*[1]) : SIGSAFE
merge: gtm_status_t larch_m_merge(I:gtm_string_t*, I:gtm_string_t*) : SIGSAFE
share: gtm_status_t larch_m_share(I:gtm_string_t*, I:gtm_string_t*, O:gtm_long_t*) : SIGSAFE
unshare: gtm_status_t larch_m_unshare(I:gtm_string_t*) : SIGSAFE
walk: gtm_status_t larch_m_walk(I:gtm_string_t*, O:gtm_long_t*) : SIGSAFE
next: gtm_status_t larch_m_next(I:gtm_long_t, O:gtm_string_t*[1], O:gtm_string_t*[1]) : SIGSAFE
close: gtm_status_t larch_m_close(I:gtm_long_t) : SIGSAFE
pid: gtm_long_t larch_m_pid(I:gtm_long_t) : SIGSAFE
error: gtm_status_t larch_m_error(O:gtm_string_t*[1]) : SIGSAFE
)";

}  // namespace larch::gtm
