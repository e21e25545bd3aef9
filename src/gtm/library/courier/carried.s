        .section .rodata
        .globl larch_courier_program, larch_courier_program_end
        .hidden larch_courier_program, larch_courier_program_end
larch_courier_program:
        .incbin "larch_courier"
larch_courier_program_end:
        .section .note.GNU-stack, "", @progbits
