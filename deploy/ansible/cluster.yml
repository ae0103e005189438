---
# Sets up a managed cluster on machines with Debian 12 or later. docs/install.md explains it, and says what has been run.
#     ansible-playbook -i inventory.ini cluster.yml --forks 50 -e kestrel_new=true

- name: Write the settings
  hosts: kestrel
  gather_facts: false
  tags: [settings]
  tasks:
    - name: Write the settings on the machine that runs Ansible
      delegate_to: localhost
      run_once: true  # noqa: run-once[task]
      block:
        - name: Write the settings and secrets of a new cluster
          when: kestrel_new | bool
          ansible.builtin.command:
            cmd: >-
              kestrel init {{ kestrel_authority_dir | quote }} {{ kestrel_init_options | default('') }} --host
              {% for host in groups.kestrel %}{{ (host ~ '@' ~ hostvars[host].rack) | quote }} {% endfor %}
            creates: "{{ kestrel_authority_dir }}/cluster.toml"

        - name: Read the settings
          ansible.builtin.command:
            argv:
              - "{{ ansible_playbook_python }}"
              - -c
              - import json, sys, tomllib; print(json.dumps(tomllib.load(open(sys.argv[1], "rb"))))
              - "{{ kestrel_authority_dir }}/cluster.toml"
          register: kestrel_settings
          changed_when: false

        - name: Note the cluster's id and hosts
          ansible.builtin.set_fact:
            kestrel_id: "{{ (kestrel_settings.stdout | from_json).id }}"
            kestrel_hosts: "{{ (kestrel_settings.stdout | from_json).hosts | map(attribute='name') | list }}"

        - name: Add the inventory's new hosts
          ansible.builtin.command:
            argv: [kestrel, add-host, "{{ kestrel_authority_dir }}", "{{ item }}@{{ hostvars[item].rack }}"]
          loop: "{{ groups.kestrel | reject('in', kestrel_hosts) | list }}"
          changed_when: true

        # `kestrel init` takes these from each rack in turn, so they are not the inventory's first five.
        # A retired host stays in the settings after it has left the inventory.
        - name: Group the control hosts
          ansible.builtin.add_host:
            name: "{{ item }}"
            groups: kestrel_control
          loop: "{{ ((kestrel_hosts + groups.kestrel) | unique)[:5] | select('in', groups.kestrel) | list }}"
          changed_when: false

- name: Install Kestrel
  hosts: kestrel
  become: true
  gather_facts: false
  tags: [install]
  vars:
    # Every `kestrel rotate` changes the readers' token, so folders that were issued before it are not used again.
    kestrel_rotation: "{{ (lookup('ansible.builtin.file', kestrel_authority_dir ~ '/secrets/read-token') | hash('sha256'))[:12] }}"
    kestrel_issued_dir: "{{ kestrel_authority_dir }}/issued/{{ kestrel_rotation }}/{{ inventory_hostname }}"
  tasks:
    - name: Refuse a host of another cluster
      ansible.builtin.command:
        argv: [grep, --quiet, --fixed-strings, "{{ kestrel_id }}", "{{ kestrel_config_dir }}/cluster.toml"]
        removes: "{{ kestrel_config_dir }}/cluster.toml"
      changed_when: false

    - name: Prepare the system
      tags: [system]
      block:
        - name: Install Python, and etcd on the control hosts
          ansible.builtin.apt:
            name: "{{ ['python3-venv'] + (['etcd-server', 'etcd-client'] if inventory_hostname in groups.kestrel_control else []) }}"
            cache_valid_time: 3600

        - name: Switch off the package's etcd, since Kestrel starts its own
          when: inventory_hostname in groups.kestrel_control
          ansible.builtin.systemd_service:
            name: etcd
            state: stopped
            enabled: false

        - name: Create the service's user
          ansible.builtin.user:
            name: "{{ kestrel_user }}"
            system: true
            home: /var/lib/kestrel
            shell: /usr/sbin/nologin

    - name: Create the Python environment
      ansible.builtin.command:
        argv: [python3, -m, venv, "{{ kestrel_venv }}"]
        creates: "{{ kestrel_venv }}/bin/pip"

    - name: Copy the wheel
      ansible.builtin.copy:
        src: "{{ kestrel_wheel }}"
        dest: "{{ kestrel_venv }}/"
        mode: "0644"

    # An installed release is left alone, since an upgrade must stop every host first.
    - name: Install the wheel
      ansible.builtin.command:
        argv: ["{{ kestrel_venv }}/bin/pip", install, "{{ kestrel_venv }}/{{ kestrel_wheel | basename }}[cluster]"]
        creates: "{{ kestrel_venv }}/bin/kestrel"

    - name: Issue the host a certificate, in a folder without the authority's key
      delegate_to: localhost
      become: false
      ansible.builtin.command:
        argv: [kestrel, issue, "{{ kestrel_authority_dir }}", "{{ kestrel_issued_dir }}", --host, "{{ inventory_hostname }}"]
        creates: "{{ kestrel_issued_dir }}/cluster.toml"

    - name: Create the folder of settings
      ansible.builtin.file:
        path: "{{ kestrel_config_dir }}"
        state: directory
        mode: "0755"

    - name: Copy the host's secrets
      diff: false
      ansible.builtin.copy:
        src: "{{ kestrel_issued_dir }}/secrets"
        dest: "{{ kestrel_config_dir }}/"
        owner: "{{ kestrel_user }}"
        mode: "0600"
        directory_mode: "0700"

    - name: Copy the settings
      ansible.builtin.copy:
        src: "{{ kestrel_authority_dir }}/cluster.toml"
        dest: "{{ kestrel_config_dir }}/cluster.toml"
        mode: "0644"

    - name: Install the service
      tags: [system]
      ansible.builtin.template:
        src: kestrel.service.j2
        dest: /etc/systemd/system/kestrel.service
        mode: "0644"

# Hundreds of waiting hosts can overload an etcd that is still forming, so the others start only after this play.
- name: Start the control hosts, and found etcd
  hosts: kestrel_control
  become: true
  gather_facts: false
  any_errors_fatal: true
  tags: [control]
  tasks:
    - name: Start the service
      tags: [system]
      ansible.builtin.systemd_service: &start
        name: kestrel
        state: started
        enabled: true
        daemon_reload: true

    # Exit 7 means that a control host does not answer yet.
    - name: Found etcd
      when: kestrel_new | bool and inventory_hostname == kestrel_hosts[0]
      ansible.builtin.command:
        argv: [runuser, --user, "{{ kestrel_user }}", --, "{{ kestrel_venv }}/bin/kestrel", etcd, found, --cluster, "{{ kestrel_config_dir }}"]
        chdir: /
      register: kestrel_founding
      until: kestrel_founding.rc != 7
      retries: 24
      delay: 5
      changed_when: kestrel_founding.rc == 0
      failed_when: kestrel_founding.rc != 0 and 'founded before' not in kestrel_founding.stderr

    - name: Wait for etcd to have three voters
      when: inventory_hostname == ansible_play_hosts[0]
      ansible.builtin.command: &status
        argv: ["{{ kestrel_venv }}/bin/kestrel", status, --json, --cluster, "{{ kestrel_config_dir }}"]
      register: kestrel_status
      until: kestrel_status.rc == 0 and (kestrel_status.stdout | from_json).etcd | selectattr('voter') | selectattr('healthy') | list | length >= 3
      retries: 24
      delay: 5
      changed_when: false

- name: Start the other hosts
  hosts: kestrel
  become: true
  gather_facts: false
  tags: [others]
  tasks:
    - name: Start the service
      tags: [system]
      ansible.builtin.systemd_service: *start

    - name: Wait for every node to have a worker
      when: inventory_hostname == ansible_play_hosts[0]
      ansible.builtin.command: *status
      register: kestrel_status
      until: >-
        kestrel_status.rc == 0 and
        (kestrel_status.stdout | from_json).nodes | selectattr('host', 'in', ansible_play_hosts) | rejectattr('worker_pid') | list | length == 0
      retries: 30
      delay: 10
      changed_when: false
